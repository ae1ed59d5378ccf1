# From 8 hosts to 400

Virtual machines of 2 cores and 8 GB, whose speeds differ by over a factor of two and whose network runs through tunnels
on those same cores. Each made its own 1.6 Gbases (`bench/hosts/host make`), and the page cache was emptied before each
run. Times are from a common start to the last process's exit, with `--unitigs -k 31 --min-count 2`. Every run is in
`bench/results/` with its commit; `bench/hosts/results table` prints them. Faults are in
[faults-on-real-hosts.md](faults-on-real-hosts.md).

## The same bytes

| Run | Seconds | Against `thresh reference` |
|---|---|---|
| 8 hosts, one file | 25.5 | Same SHA-256 of contigs and spectrum |
| 12 hosts, one file | 28.2 | Same |
| 12 hosts, each capped at 1 Gbit/s | 39.5 | Same |
| 12 hosts, 10 ms of delay, and 0.5% each of loss, duplication and reordering | 35.3 | Same |
| 1,000 nodes on 8 hosts of 8 cores, default assembly of 100 Mb | 167 | Same contigs |
| The same, with one host and its 125 nodes destroyed while cleaning | 191 | Same contigs |

At 1 Gbit/s, gathering one file took 10.7 s, which is why larger runs use `--parts`. The 1,000 nodes were busy for a few
seconds each, and spent the rest in the many small exchanges of joining and rescue.

## Weak scaling

Each phase gives the median host's busy seconds and the slowest's, for the middle run.

| Hosts | Seconds | ingest | scatter | count | link, join, publish | CPU-s a host | Peak GB |
|---|---|---|---|---|---|---|---|
| 8 | 26.1, 27.0, 28.0 | 6.8 / 8.8 | 9.3 / 10.7 | 1.9 / 3.5 | 1.6 / 2.3 | 21 | 1.9 |
| 32 | 27.6, 28.8, 29.6 | 6.2 / 8.6 | 7.9 / 12.0 | 2.1 / 3.7 | 1.7 / 2.6 | 20 | 1.9 |
| 100 | 36.9, 37.1, 38.4 | 6.0 / 9.2 | 10.7 / 17.6 | 2.1 / 3.9 | 2.0 / 3.3 | 22 | 2.0 |
| 400 | 50.5 | 7.2 / 11.4 | 22.6 / 24.7 | 3.1 / 6.1 | 2.7 / 4.9 | 29 | 3.2 |

100 hosts take 1.37 times as long as 8, against a bar of 1.4; the worst run against the best gives 1.47. During the
29.6 s run on 32 hosts, the next input was being made. Measured from outside over the last half minute of the runs on
100 hosts, idle gaps included, the median host used 59% of its CPU and 62% of its memory, page cache included. In one
look at a host during a scatter, `thresh` had 70% of a core and the tunnel and its helpers about as much, with 17% of
the time stolen.

**The bottleneck at 100 was the slowest host's scatter:** 17.6 s, where the fastest took 7.0 s for the same bytes.

| Tried, one run each on 100 hosts | Seconds | Scatter |
|---|---|---|
| As it was | 36.9 to 38.4 | 17.3 to 17.7 |
| A send budget of 64 MiB instead of 16 | 35.4 | 16.2 |
| Two hops | 43.1 | 23.4 |

So we let a node that has cut its own batches take over those of a slower one whose second copies it holds
(`job/count/relief.rs`). At 400 hosts, sending directly, the slowest host's scatter was then 1.10 times the median's,
against 1.65 at 100 without it. That is not a controlled comparison: `--without relief` was not run on the same hosts,
and the gain in wall time is unmeasured.

## The full job

16 Gb, 4,266,666,666 reads, 511,714,710,005 k-mers, 27.6 billion distinct and 8.7 billion solid, on 400 hosts at commit
`083a13c`. One run each. A small input went first, and took 3.3 s.

| Run | Seconds | Bar | CRC-32 of the contigs |
|---|---|---|---|
| Unitigs | **50.5** | 240 | `4e7f3154` |
| The same, sending directly | 55.6 | | `4e7f3154` |
| The same, with a host destroyed as linking began | **61.2** | | `4e7f3154` |
| The same, with `--serve`, until published | 54.1 | | `4e7f3154` |
| The default assembly, at k = 63, 113 and 127 | 166 | | `66fd601e` |

- Reads, bases and k-mer occurrences equal the simulator's totals, and the job's own conservation checks passed.
- 2,976 looked-up counts equal the truth. They include absent k-mers, singletons, and one of 1,404,244,579.
- 2,000 sampled unitigs of 150 bases or more were all found in the genome. The default assembly's 24 million contigs, of
  15.1 Gb, had only the conservation checks.
- The hosts checked their parts against the manifest, after the first run and after the one with a loss.
- The default run's file says 184.9 s, since most hosts were started 20 s before the last few. Its fullest host peaked at
  6.7 GB and spilled 1.2 GB, against a median of 2.9 GB: a few giant partitions are the cause that we suspect.

**A bug that only this size showed.** `thresh stop` took 76 s. Told by the leader to wait, the client went on to the next
node, and nodes outside the council did not say who leads, so it visited all 400. They now do.

## A model

A host's time is 4 to 8 s of graph phases, start-up and exit, plus the slowest host's ingest (9 to 11 s) and count (4 to 6 s),
plus the scatter. The scatter moves 1.6 to 1.8 GB in and out of each host, once for each hop, at an effective 125 to
140 MB/s where it is bound by the tunnels: that fits 11 s on 8 hosts and 24 s in two hops on 100 and on 400. Direct
sending loses that advantage as its frames shrink, to 17 s on 100 hosts and 25 s on 400.

- **1,000 hosts, a projection.** In two hops each host moves what it does at 400, over 62 links instead of 38, and a
  barrier took 6 ms at 400. So we expect 55 to 60 s, limited by the network's cost for each byte and by the slowest of more
  hosts. The leader hears about 1,000 beats a second at either size. For the default assembly, the largest partition
  would reach the hosts' memory first.
- **From one file server, a projection.** The hosts together read 129 GB/s. A server of B GB/s takes 1,350 / B seconds
  for this input as plain text: 108 s at 100 Gbit/s. The other 39 s come after it and not during it, because nothing is
  scattered until all is read and sampled. So the server is the main limit but not yet the only one.

These runs, and those on real faults, took about 483 core-hours.
