# Where the whole job's time goes

**This is the time of unitigs at k=31, before the default used pairs.** [A trace of the full job](trace-of-the-full-job.md) has replaced it as the account of where the time goes.

`bench/speed` makes the comparisons here, and checks each of our answers against the reference. The machine was an
otherwise idle virtual one with 32 AMD EPYC cores (AVX2, 512 KiB of level-2 cache each) and 128 GB. The inputs were the
yardstick's, on seed 11, which nothing was tuned on. We ran 8 nodes of 4 threads, with scratch on tmpfs. Times are from
launch to exit: the median of three runs, and in brackets the worst.

## Against the bars

![Times beside the peers'](speed.svg)

| Input | thresh, s | CPU s | Cuttlefish 3.1, s | CPU s | Faster | Bar | Share of its CPU |
|---|---|---|---|---|---|---|---|
| `wheat` 100 Mb, k=31 | 2.14 (2.29) | 55 | 15.4 (15.5) | 207 | 7.2 | 3 | 0.27 |
| `wheat` 500 Mb, one run of each | 10.0 | 280 | 69.6 | 1,107 | 6.9 | 3 | 0.25 |
| `wheat` 100 Mb, scratch on ext4; Cuttlefish once | 2.38 (2.39) | 56 | 15.3 | 214 | 6.4 | | 0.26 |
| `wheat` 100 Mb, 16 gzip files | 2.95 (3.01) | 64 | 20.4 (20.9) | 267 | 6.9 | 2.5 | 0.24 |
| `wheat` 100 Mb, k=63 | 2.60 (2.64) | 65 | 15.6 (15.7) | 227 | 6.0 | 2.5 | 0.29 |
| `skew` 100 Mb | 2.17 (2.17) | 55 | 15.2 (16.9) | 212 | 7.0 | 2.5 | 0.26 |
| `noisy` 100 Mb | 3.12 (3.14) | 80 | 18.7 (19.5) | 267 | 6.0 | 2.5 | 0.30 |

That disk kept up with everything; a slow one sets the time, since over 2 GB must be synced. In the run on 16 gzip files a
slower decoder had crept into our build; without it they take 2.49 s. Losing a node is in `recovery.md`.

KMC, which only counts, took 12.2 s on the first. We pay in memory: 5.8 GB against Cuttlefish's 1.8, though its scratch
files on tmpfs are not counted, and nor are our 2 GB of saved batches.

| Against ourselves | Measured | Bar |
|---|---|---|
| Two gzip files against 16 | 4.52 (4.53) against 2.49 s: 1.81 | 2 |
| 500 Mb against 100 Mb | 10.62 (10.67) against 2.33 s: 4.6 | 5.5 |
| k=127 against k=31 | 2.53 against 2.28 s: 1.11 | 2 |
| k=63 from kept batches, with the input gone | 2.19 (2.31) against 2.55 s | faster |

Lookups went to four nodes kept to 8 cores, from 16 clients on the other cores, in batches of 65,536. Half of the keys
follow the reads, so that repeats are hot, and half follow Zipf's law. The clients wait for each answer and the nodes are
saturated, so the latency is mostly queueing.

| K-mers | Million a second for each node core (bar 1) | Median, ms | 99%, ms |
|---|---|---|---|
| Solid | 2.35 (2.20) | 48 | 77 |
| Solid, with a node killed under the load | 1.45 (1.29) | 45 | 2,184 |
| Seen once | 0.60 (0.58) | 208 | 273 |

## Phase by phase

`wheat` 100 Mb has 3.2 billion k-mers. A phase's cost is its wall time times 32 cores, so idle cores count. Medians of five
runs of each version, in turns, of `cfd9efd` and of commit `346b3a9`.

| Phase | `cfd9efd`, s | ns a k-mer | Now, s | ns a k-mer | Busy cores |
|---|---|---|---|---|---|
| Start and elect | 0.07 | 0.7 | 0.07 | 0.7 | under 10 |
| Ingest: parse, save twice | 0.40 | 4.0 | 0.37 | 3.7 | 30 |
| Sample, cut, send, pile | 0.88 | 8.8 | 0.84 | 8.4 | 30 |
| Count and compact | 0.62 | 6.2 | 0.60 | 6.0 | 32 |
| Link | 0.04 | 0.4 | 0.04 | 0.4 | 22 |
| Join | 0.14 | 1.4 | 0.14 | 1.4 | 21 |
| Publish | 0.15 | 1.5 | 0.16 | 1.6 | 17 |
| Exit, remove the state | 0.09 | 0.9 | 0.09 | 0.9 | under 10 |
| All | 2.42 (2.38 to 2.46) | 24.2 | 2.31 (2.22 to 2.38) | 23.1 | 26 |

So the gain on `cfd9efd` is 5%, at the edge of the noise, and `final-measurements.md` did not reproduce it. I had expected much more, because the first whole run took 6 s,
but that was a busy machine. The speed was won before `cfd9efd`, in the parts: see `table-kernels.md`, `parsing.md` and
`joining.md`. The job is bound by CPU time, and overlapping its phases could gain at most the idle fifth.

By profile, the CPU time goes: 40% to the kernels that cut and count, 4% to compaction, 15% to copies in user space, 5% to
reading files, 5% to writing them, 7% to the sockets and 3% to the cipher.

## What helped

- **Touching a hash table's pages before use.** A probe reads before it writes, so each page was first the kernel's shared
  page of zeros, and replacing that interrupts the node's other threads. Counting took 0.76 s without and 0.62 s with,
  side by side; against `cfd9efd`, in the table above, the difference was far less.
- **Believing a gzip block only after 16 KiB** (`gzip.md`). A fresh seed found that one.
- Batches are encoded into a buffer of the right size, and state is removed file by file in parallel. Both follow the
  profile, and neither shows in the wall time.

## What did not

Two or three runs each on seed 7, where the job took 2.27 to 2.57 s.

| Tried | Wall, s |
|---|---|
| Piling with stores that bypass the cache (commit `619d175`, removed by `346b3a9`) | 2.27 to 2.57, against 2.30 to 2.49 |
| The allocator never returning memory | 2.46 to 2.61 |
| No huge pages | 3.09 to 3.40 |
| Two threads for connections instead of four | 2.41 to 2.83 |
| Frames of 1 MiB, or a send budget of 64 MiB | 2.31 to 2.43, 2.26 to 2.27 |
| Batches of 4, 16 or 32 MiB instead of 8 | 2.33 to 2.37, 2.36 to 2.49, 2.51 to 2.54 |
| Shards of half the size | 2.61 to 2.85 |
| Partitions of a half or a quarter of the size | 2.37 to 2.50, 2.29 to 2.43 |

The larger send budget and the smallest partitions may be worth 3%. The first costs memory and the second a longer
minimizer, so more bytes on the wire; neither is taken on such evidence.

## A second round

A new profile gave 16% to copies in user space. Two of the seven copies on a parcel's way took over half of that: into a
frame, and from the frame into TLS on another thread. Each cell is the median of six runs in turns, with the range.

| Seed 22, each on top of the last | Wall, s | CPU s | Scatter, s | Memory, GB |
|---|---|---|---|---|
| Before | 2.25 (2.18 to 2.31) | 56.2 | 0.84 | 5.9 |
| A worker writes a large parcel itself if the link is idle | 2.16 (2.08 to 2.22) | 53.9 | 0.75 | 5.8 |
| [Fewer super-k-mers](sparser-minimizers.md), taken back for a time | 2.08 (2.05 to 2.17) | 51.2 | 0.70 | 5.4 |

| Seed 23, on a slower and noisier host | Wall, s | CPU s | Scatter, s | Count, s |
|---|---|---|---|---|
| Before | 2.59 (2.44 to 2.96) | 63.2 | 0.99 | 0.62 |
| Those two, with partitions of a quarter of the size but the same minimizers | 2.29 (2.13 to 2.42) | 54.5 | 0.81 | 0.55 |
| And [runs found on a grid](table-kernels.md) | 2.25 (2.09 to 2.41) | 53.3 | 0.77 | 0.55 |
| That, with the larger partitions again | 2.27 (2.20 to 2.49) | 53.9 | 0.77 | 0.59 |

The last two steps are within the noise of the wall time, and are kept for what the profile and the phases show.

| All of it, before the order was taken back; seed 24 | Before, s | After, s | CPU s | Largest node, MiB |
|---|---|---|---|---|
| k=31 | 2.22 (2.10 to 2.24) | 2.02 (1.97 to 2.06) | 56.1 to 49.1 | 700 to 643 |
| k=63 | 2.44 (2.39 to 2.51) | 2.30 (2.24 to 2.45) | 62.1 to 56.8 | 681 to 664 |
| k=127 | 2.47 (2.35 to 2.67) | 2.38 (2.32 to 2.50) | 62.2 to 59.2 | 848 to **967** |
| The default assembly, three runs | 8.10 (8.08 to 8.40) | 8.05 (8.02 to 8.26) | 207 to 200 | 1,391 to 1,446 |
| k=31 on 1,000 nodes, three runs | 9.01 (8.61 to 9.72) | 8.65 (7.90 to 8.70) | 261 to 248 | 53 to 56 |

The order accounted for 0.08 s and 2.7 CPU-seconds in the first table. What is left without it was not timed on 8 nodes.

A worker never waits for its peer: what the connection does not take is left to the link's task
(`exchange/src/writer.rs`). At first a sixth to a third of the parcels went the old way, many because two workers met at
one link, so workers now take turns. Parcels under half a frame, as on 100 hosts, are still gathered and gain nothing.

| Tried and not kept | Wall, s | Against |
|---|---|---|
| Shards of a half or a quarter of the size, still on huge pages | 2.13, 2.13 | 2.08 |
| Shards of twice the size | 2.18 | 2.08 |
| Smaller partitions with the longer minimizer that they ask for | 2.09 | 2.06 with the short one |
| A k-mer table of half the size | 2.20 at k=31, 2.73 at k=63 | 2.25, 2.58 |
| Merging equal records on the threads that receive them, at each quarter of a shard | 2.46, in 3.9 GB | 2.25, in 5.4 GB |

## A third round

A profile on a Xeon had nothing above a tenth: 19% in the two kernels that count, 9% in copies in user space, of which no
caller that I could trace had 1%, 6% in finding runs and 5% in reading files. Stamps along the way found more, in time when cores stood idle.

- **The first team waited for the leader's next tick**, 48 ms, because the beat that completed it did not prompt a decision.
  Reading now begins after 31 to 38 ms and not 78 to 82.
- **Writers of one file take turns,** and on tmpfs most of a turn is finding pages. Each writer now has them found first, through a mapping
  that it never writes to. Writing through the mapping took 0.09 s against 0.10, but a fault there would be a signal.
  On ext4 that made publishing slower, 0.29 s against 0.23, so a disk was written as before and gained nothing. **It was then removed** (it is
  `db51d9d`): nobody publishes into memory but a benchmark. About 0.08 s of the gain on tmpfs below went with it.
- [The sparser order of minimizers](sparser-minimizers.md) is back.

Seed 53, on the EPYC, in turns: medians, with the range. Both versions gave the same checksum. "Before" is `f992fb5`, and "after" is that with these three.

| 100 Mb | Runs | Before, s | After, s | CPU s | Publish, s | Largest node, MiB |
|---|---|---|---|---|---|---|
| `wheat`, k=31 | 8 | 2.22 (2.16 to 2.30) | 2.00 (1.95 to 2.07) | 53.6 to 51.4 | 0.18 to 0.10 | 702 to 659 |
| That, with OUT and scratch on ext4 | 4 | 2.24 (2.17 to 2.28) | 2.16 (2.07 to 2.18) | 50.6 to 49.4 | 0.17 to 0.17 | 707 to 655 |
| `skew`, k=31 | 4 | 2.05 (1.97 to 2.09) | 1.91 (1.83 to 1.92) | 50.3 to 49.5 | 0.15 to 0.08 | 608 to 596 |
| `wheat`, k=21 | 3 | 2.50 (2.50 to 3.01) | 2.23 (2.21 to 2.25) | 63.3 to 57.8 | 0.16 to 0.09 | 894 to 815 |
| `wheat`, k=63 | 3 | 2.39 (2.30 to 2.40) | 2.24 (2.20 to 2.26) | 58.0 to 58.4 | 0.16 to 0.09 | 658 to 663 |
| `wheat`, k=127 | 3 | 2.20 (2.17 to 2.20) | 2.05 (2.03 to 2.07) | 53.5 to 52.9 | 0.15 to 0.08 | 668 to 658 |

I also had the launcher wait for its nodes to die before removing their files, so that more threads would free them. That gave
2.18 s against 2.16 and 2.14 against 2.20 on tmpfs, and 2.44 against 2.50 on ext4, all within the noise. It is not kept.

## What is left

- **Memory that the host has not yet given to the virtual machine.** The very first run on a fresh one took 4.1 to 4.6 s,
  and 20 s at 500 Mb, with all of the excess in the kernel. The piles are two thirds of our memory, and 86% of their records
  are repeats. Combining those as they arrive would halve the memory, for more hashing.
- **Exit.** Removing 2 GB of saved batches takes 0.08 to 0.1 s on tmpfs and over 0.2 s on ext4, and cannot begin sooner.
- **The sample** takes 0.03 to 0.04 s, in which nothing is cut.
- **Two gzip files** keep 7 of 32 cores busy while they are inflated, since no node exceeds its `--threads`, and nothing
  is cut before all is sampled.
