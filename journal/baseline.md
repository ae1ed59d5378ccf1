# The baseline

The baseline is commit `cfd9efd`: the first that took FASTQ to unitigs on real processes, with batches saved on two
nodes, mutual TLS and Raft. Its fault handling had not been tested.

It already had the series of k, and the rules for cleaning and rescue were written. `thresh reference` applied those
rules, but `thresh assemble` did not yet call them, so the two agreed only on `--unitigs`. The README's figures for
this commit, from another seed, match those of `assemble`. On `wheat` at 20 Mb, `thresh score` gives:

| Default options, at `cfd9efd` | Genome fraction, % | Exact auNG | Cuts per Mb |
|---|---|---|---|
| `thresh assemble` | 85.9 | 1,153 | 18.4 |
| `thresh reference` | 85.7 | 1,448 | 7.1 |

Its first runs, on a 100 Mb hexaploid at 40x with `--unitigs -k 31 --min-count 2`, state on tmpfs, on 32 cores that had a
load of 60 to 75 from other work:

| Nodes | Wall s | CPU-s | ingest | scatter | count | link | join | publish | Memory, summed |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 9.1 | 80 | 1.36 | 4.30 | 2.05 | 0.11 | 0.49 | 0.42 | 5.5 GB |
| 8 | 6.4 | 61 | 1.02 | 2.85 | 1.44 | 0.09 | 0.33 | 0.29 | 5.6 GB |
| 64 | 7.7 | 79 | 1.40 | 2.49 | 1.66 | 0.15 | 0.66 | 0.32 | 8.5 GB |

All gave 3,589,359 unitigs. On quiet machines it took 2.42 s ([speed.md](speed.md)) and 3.10 s
([final-measurements.md](final-measurements.md)) on 8 nodes.

At commit `083a13c`, contigs and spectrum from 1, 3, 8 and 64 nodes, with the files shuffled and 12, 5, 2 and 1 threads,
were the reference's on `wheat` and `skew` at 100 Mb and k = 31, 63 and 127: 24 runs of 24. At `fcca3be`, KMC and BCALM 2
agreed with the cluster's output on `wheat` at k = 31 and 63.
