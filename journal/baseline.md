# The baseline

The tag `baseline` is commit `cfd9efd`: the first that took FASTQ to unitigs on real processes, with batches saved on two
nodes, mutual TLS and Raft. It has no cleaning, and its fault handling had not been tested.

Its first runs, on a 100 Mb hexaploid at 40x with `--unitigs -k 31 --min-count 2`, state on tmpfs, on 32 cores that had a
load of 60 to 75 from other work:

| Nodes | Wall s | CPU-s | ingest | scatter | count | link | join | publish | Memory, summed |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 9.1 | 80 | 1.36 | 4.30 | 2.05 | 0.11 | 0.49 | 0.42 | 5.5 GB |
| 8 | 6.4 | 61 | 1.02 | 2.85 | 1.44 | 0.09 | 0.33 | 0.29 | 5.6 GB |
| 64 | 7.7 | 79 | 1.40 | 2.49 | 1.66 | 0.15 | 0.66 | 0.32 | 8.5 GB |

All gave 3,589,359 unitigs. [speed.md](speed.md) has its times on a quiet machine, beside those of later commits.
