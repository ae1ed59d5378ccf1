# From 8 hosts to 400

**These runs are of the version that used no pairs.** [16 Gb on 240 hosts](sixteen-gigabases.md) has replaced them as the full job.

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

Each phase gives the median host's busy seconds and the slowest's, for the middle run. Those on 8 to 100 hosts are filed
as `first-*`. [A later repeat](#weak-scaling-again) on other machines **missed the bar**.

| Hosts | Seconds | ingest | scatter | count | link, join, publish | CPU-s a host | Peak GB |
|---|---|---|---|---|---|---|---|
| 8 | 26.1, 27.0, 28.0 | 6.8 / 8.8 | 9.3 / 10.7 | 1.9 / 3.5 | 1.6 / 2.3 | 21 | 1.9 |
| 32 | 27.6, 28.8, 29.6 | 6.2 / 8.6 | 7.9 / 12.0 | 2.1 / 3.7 | 1.7 / 2.6 | 20 | 1.9 |
| 100 | 36.9, 37.1, 38.4 | 6.0 / 9.2 | 10.7 / 17.6 | 2.1 / 3.9 | 2.0 / 3.3 | 22 | 2.0 |
| 400 | 50.5 | 7.2 / 11.4 | 22.6 / 24.7 | 3.1 / 6.1 | 2.7 / 4.9 | 29 | 3.2 |

100 hosts take 1.37 times as long as 8, against a bar of 1.4; the worst run against the best gives 1.47. During the
29.6 s run on 32 hosts, the next input was being made. Measured from outside over the last half minute of the runs on
100 hosts, idle gaps included, the median host used 59% of its CPU and 62% of its memory, page cache included. In one
look at a host during a scatter, `thresh` had 70% of a core and the tunnel's processes about as much, with 17% of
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

## Weak scaling again

![Weak scaling](scaling.svg)

Commit `7577be5`, which reads past the page cache and condenses its piles ([fresh-memory.md](fresh-memory.md)), in turns
with `0e17843`, which does neither. A new set of 100 hosts, and seeds 1531 to 1533. The 8 and the 32 were disjoint subsets
of it, chosen by number before any run, and ran at the same time. Phases, CPU and memory are the median host's and the
worst's, for the middle run or the first of two. These are `weak-*` and `before-*` in `bench/results/`.

| Hosts | Seconds | ingest | scatter | count | link, join, publish | CPU-s a host | Peak GB |
|---|---|---|---|---|---|---|---|
| 8 | 24.4, 25.1, 25.2 | 3.6 / 4.6 | 12.2 / 12.5 | 2.5 / 3.4 | 2.3 / 2.7 | 20 / 22 | 0.8 / 0.9 |
| 32 | 31.8, 34.6, 35.9 | 3.5 / 7.3 | 14.5 / 16.4 | 3.1 / 4.8 | 2.5 / 3.7 | 22 / 30 | 0.9 / 1.2 |
| 100 | 38.6, 40.7, 43.5 | 3.4 / 8.3 | 16.2 / 18.5 | 2.9 / 5.3 | 2.8 / 5.1 | 24 / 32 | 0.8 / 1.9 |
| 8, at `0e17843` | 31.6 | 8.5 / 9.8 | 13.1 / 13.2 | 3.1 / 3.7 | 2.3 / 2.9 | 28 / 31 | 1.9 / 1.9 |
| 100, at `0e17843` | 50.4, 51.7 | 8.7 / 14.7 | 17.4 / 20.7 | 3.4 / 6.2 | 2.8 / 4.9 | 31 / 44 | 1.9 / 2.1 |

**100 hosts take 1.62 times as long as 8, against a bar of 1.4: a miss.** Any pairing of the runs gives 1.53 to 1.78. The
older commit gives 1.61 on the same hosts, so the changes did not cause it: they take a fifth off at both sizes, and more
than half of the median host's memory. The earlier 1.37 came from other machines, and the ratio is not a property of the
code alone.

Of the 15.6 s between 8 hosts and 100, the scatter has 6.0, ingest 3.8, the graph phases 3.5 and counting 1.9.

- **Every phase waits for the slowest host.** The median host's busy time grows only 1.23 times. In ingest it does not grow
  at all, while the slowest goes from 1.3 times the median to 2.4. The 8 had none of the slowest machines.
- **The median host's scatter grows by 4 s,** for 6% more bytes, as its frames shrink from 500 KB to 126 and 42. The frames
  are the cause that we suspect; it was not isolated.

Over the middle run, the median host of 8 was idle for 18% of the time and that of 100 for 35%, with 10% stolen from both.
Measured from outside over the last half minute of the first run on 100, the median host used 80% of its CPU and 24% of
its memory, page cache included, and the busiest 94% and 43%. In two runs node 0 alone peaked at 1.9 GB, as if it had
chosen not to condense.

### One very slow host

The runs on 100 above came after one host was replaced. With it, every run had a fault that nobody injected. It took 16 s
to ingest against a median of 3.9, and 9.3 s to count against 3.0.

| Commit | Seconds | What happened in the scatter |
|---|---|---|
| `7577be5` | 43.5 | It was silent for 6 s and was dropped, and 99 hosts finished |
| `7577be5` | 63.9 | A link to it timed out. It stayed, and every phase waited for it |
| `0e17843` | 80.0 | The same |

So a host three or four times slower than the rest costs more than a dead one: relief takes its batches, but it keeps its
shards ([since remedied](slow-hosts.md)). Between these runs, one more never began. Our script started it while the last one's voters were still up, at the
same addresses with the same secret. Most nodes did not join, and the one we looked at had said that it was left over from
an earlier job.

### The answers, a loss, and the default assembly

| On 100 hosts, one run each | Seconds | Bar | Peak GB |
|---|---|---|---|
| A host destroyed 8 s into the scatter | 40.4 | 66 | 0.9 / 1.2 |
| The default assembly, at k = 63, 113 and 127 | 108.1 | | 1.7 / 2.3 |

The loss cost less than the spread between runs. On the first set of hosts, the default assembly took 92.8 s and peaked at
4.5 GB; the older commit's was not run on these.

- All nine runs of unitigs on 100 hosts, of both commits, gave the CRC-32 `4cc90bed`. The three on 32 agree too. On 8, every
  part has the same SHA-256 in all four runs.
- In every run, reads, bases and k-mer occurrences equal the simulator's totals, and each host that finished the job
  checked its parts against the manifest. No single-machine reference was run on these inputs.

These runs took about 75 core-hours.
