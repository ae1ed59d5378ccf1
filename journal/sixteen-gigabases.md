# 16 Gb on 240 hosts, and where the time still goes

[A later entry](full-job.md) has the last runs of the full job.

**The problem.** At `8f81d83` the full job took 278 s, or 147 s without needless evictions, and sent about 4.5 bytes for each base. The
aim was 75 s and 2 bytes. [The bytes before the pairs](bytes-before-pairs.md), [those of the pairs](bytes-of-the-pairs.md) and
[the rule for leaving hosts out](leaving-hosts-out.md) say what was changed. This entry is the account of the whole.

The hosts are virtual machines of 4 cores, whose network is tunnelled through those cores, and whose speeds differ up to twofold.
Each held its share of `plant` as one pair of gzip files, with the page cache emptied, and the output was left in `--parts`.

## The full job

Two runs of `35069a3`, with one log line added for each collective step. The second had the kernel's socket buffers limited to
256 KiB, as a trial. Both gave one checksum: 5,467,664 contigs of 15.88 Gb, with an N50 of 8,415. No host was left out, and the largest took
3.1 GiB. **The contigs were not checked against the genome, and no host was lost at this size.**

| Phase | Seconds | The median host is busy | Bytes a base | Those bytes at 250 MB/s | CPU time over 4 cores |
|---|---|---|---|---|---|
| Ingest | 14.2, 13.0 | 8.3 | 0.25 | 2.8 | 5.4 |
| Trim and sample | 1.2, 1.4 | 0.5 | 0.00 | | 0.4 |
| Scatter | 16.9, 17.2 | 13.7 | 0.60 | 6.7 | 5.3 |
| Count | 8.9, 9.6 | 6.5 | 0 | | 6.0 |
| Link, join and clean | 12.9, 12.4 | 4.0 | 0.18 | 2.0 | 3.4 |
| Merge alleles and anchor | 8.9, 9.8 | 4.3 | 0.24 | 2.7 | 3.1 |
| Recruit | 5.7, 6.2 | 4.2 | 0.20 | 2.2 | 2.5 |
| Extend | 15.8, 15.5 | 6.3 | 0.17 | 1.9 | 5.1 |
| Spell and scaffold | 6.1, 6.2 | 1.3 | 0.06 | 0.6 | 1.1 |
| Publish | 4.6, 11.2 | 1.1 | 0.05 | 0.6 | 0.4 |
| **All, from the last host's start** | **97.5, 104.5** | 50 | **1.75** | 19 | 33 |

In the first run the hosts started up to 7 s apart, so it took 102 s from the start of the one that published. By the interfaces' counters
it sent 1.80 bytes a base. **So the bytes are within their aim, and the time is not.** What is left is not bytes:

1. **Waiting for the slowest host, at some 400 steps.** The median host is busy for half of the time. An exchange that carries nothing takes
   about 50 ms, and some 25 small steps took 0.3 s because one host was late. Extending makes three layouts of about 4 s each, in which the
   median host is busy for a third of the time. The third pass of extension gains `plant` 1.7% of auNG for 5% of the time. It stays, because the same
   rule gains thin reads 8% and reads of 75 bases far more.
2. **The scatter moves 107 MB a second,** against 160 on 64 hosts and 250 for a bare all-to-all on 64. A bare one was not tried on 240. Nearly all
   retransmissions were needless ones, so packets are late and not lost, and two hosts that were looked at had 8 and 25 s of CPU time stolen
   in one run. Small socket buffers did not change the time.
3. **Ingest waits for the slowest host's two inflating threads,** since only that host has its files: 13 s against a median of 8.

**A hazard that this showed.** In the first run, 24 hosts had no answer from the leader for 10 s of the scatter, presumably because their heartbeats
queued behind the bulk. They carried on. With the small buffers none did. That is one run of each, and thresh [now limits its buffers](counting-while-sending.md).

## Fresh memory again, and ingest

A profile of a whole host, on 64 hosts, had 6 of 67 CPU seconds in page faults, half of them in the scatter, and the cores 40% idle in ingest.

- **A node with four times the memory that it needs now keeps what it frees,** so the pairs use the table's pages again. Page faults on one
  machine fell to a fifth, and the peak at 20 Mb rose by a quarter. On 64 hosts it rose by 4%.
- **A thread of the lowest priority touches the table's pages during ingest,** and the reading threads find the tails that are to be trimmed.
- **A compressed file is read ahead by a thread of its own,** with direct I/O. With the input in the page cache and the state in memory, ingest
  was no faster than from a cold disk (5.2 s against 5.0), so the disks are not its limit.

These were not timed apart from the other changes. On 64 hosts the scatter took 6.4 to 6.9 s before them and 4.9 to 6.0 after, and ingest
4.4 to 5.6 before and 6.1 to 6.6 after. Those were two sets of hosts, so part of the gain may only have moved into ingest.

## Old against new, on 64 hosts

1.67 Gbases on each host, a fresh seed, in turn on the same hosts. Seconds are those of the command. The runs are `plant-064-*` in
`bench/results/`, and all of one build gave one checksum.

| | `8f81d83` | `973f59a` | Ratio | Aim |
|---|---|---|---|---|
| Undisturbed | 54.8, **53.2**, 70.8, with 2, 0 and 4 faults | 41.5, **39.3**, 38.9, and later 36.9 | 0.74, median against best | 0.65, missed |
| Bytes a base, by the interfaces | 3.0, 2.7, 3.7 | 1.70 | | |
| 8 hosts, four groups of them, once each | 36.6, 32.8, 35.4, 43.0 | 33.7, 27.2, 25.7, 29.6 | 64 hosts take 1.38 times as long | 1.25, missed |
| One host frozen late in cleaning, one run | | 48.2 | 1.23 | 1.25 |
| One file instead of `--parts`, with no shared filesystem | | 58.3 | 1.48 | |

The run of 36.9 s was meant to have a host destroyed while it published, and finished first. So the loss that should cost most was measured only later. Before [passes were saved](default-recovery.md), a loss late in extending cost 1.39 times.

## The same at `a4e3b68`

This has [fewer bytes after cleaning](steps-of-the-pairs.md) and [counts while it sends](counting-while-sending.md). It ran on another 64 hosts, with
another fresh seed. The runs are `totals-*` in `bench/results/`.

| | `8f81d83` | `a4e3b68` | Ratio | Aim |
|---|---|---|---|---|
| Undisturbed, in turn | **64.1**, 69.1, 102.8 | 37.9, **37.9**, 36.7 | 0.59, median against best | 0.65 |
| Bytes a base, by the interfaces | 3.0, 3.2, 5.4 | 1.57 | | |
| 8 hosts, in eight groups, twice each | | 23.3 to 28.2, median 24.7 | 64 hosts take 1.53 times as long | 1.25, missed |
| 128 hosts, half of them those 64 | | 37.1, 37.0, 37.0, at 1.59 bytes a base | As long as 64 | |
| One host destroyed while spelling, on the other 64, one run each | | 38.8 against 32.2 | 1.20 | 1.25 |

**The first ratio flatters us.** Every old run had needless evictions, five in the best, where the best run above had none. Against an old run without
any, it would be about 0.65: the 0.74 above, times the 0.88 that was measured since. The loss is not at its worst moment either. A host that was frozen while
publishing cost 1.32 times.

From 8 hosts to 64, the CPU time for each base grows by only 12%. The rest is waiting: the slowest group of 8 takes 14% longer than the median one, and a team of 64 contains it.
The full job has not been run again.

## The same at `d6e08db`

This has [paced waves](paced-waves.md), and fewer steps in [the graph](steps-of-the-graph.md) and [the pairs](time-of-the-pairs.md). It ran on a third set of 64 hosts,
with a fresh seed. The runs are `paced-064-*` in `bench/results/`.

| | `8f81d83` | `d6e08db` | Ratio | Aim |
|---|---|---|---|---|
| Undisturbed, in turn | **45.4**, 69.1, 85.0, with 0, 2 and 2 faults | 25.0, 26.4, 27.3, and then 29.3, 27.3, 29.5 | 0.60, the median of six against the best | 0.65 |
| Bytes a base, by the interfaces | 2.75, 3.31, 4.52 | 1.47 | | |
| 8 hosts, in eight groups, once each | 32.9 to 40.8, median 37.5 | 17.9 to 21.7, median 19.2 | 64 hosts take 1.42 times as long as 8 now do, and 0.73 times as long as 8 did | 1.25 |
| One host frozen for good at the end of cleaning | | 41.4, 40.2 | 1.52, 1.47 | 1.25, **missed** |
| The same in extending, and in publishing | | 34.8, 37.9 | 1.27, 1.39 | |
| One file instead of `--parts`, with no shared filesystem | | 34.2 | 1.25 | |

| Phase | Seconds of the run of 26.4 s | Bytes a base | Those bytes at 250 MB/s | The median host is busy |
|---|---|---|---|---|
| Ingest and sample | 5.0 | 0.25 | 1.7 | 3.6 |
| Scatter and count | 7.8 | 0.57 | 3.8 | 6.4 |
| Link, join and clean | 4.0 | 0.15 | 1.0 | 1.3 |
| Anchor and recruit | 3.2 | 0.34 | 2.3 | 2.0 |
| Extend | 3.4 | 0.08 | 0.6 | 1.4 |
| Spell and publish | 2.4 | 0.06 | 0.4 | 0.6 |

**A loss costs no more seconds than it did, but they are now a larger share.** The undisturbed runs just before and after these four took 29.5 and 29.8 s, against which the
worst ratio is 1.40. The aim leaves under 7 s. A frozen host is silent for 3 s before it may be given up, since sound hosts have had gaps of more than half of that. The new team then takes 6.5 s
to get back to the end of cleaning: 2.4 to restore the lost shards, and 4.1 to link, join and clean again, which is mostly waiting at steps. A [checkpoint for each pass](default-recovery.md) and a
sieve for the lost shards have been built. One more checkpoint, after joining, would spare under 2 s of a loss and cost every undisturbed job its bytes, so it was not.

**One link sometimes crawls.** In two of the six runs, extending took 2.5 s longer than usual, and in one of those a single connection moved 0.3 MB/s while all others were idle. Five further runs
that sampled every socket did not show it again, and took 24.9 to 26.6 s. We do not know the cause.

## What to try next

- Make a layout from the one before. That has [since been done](steps-of-the-pairs.md).
- Let a host that inflates slowly hand the rest of its files, compressed, to hosts that have finished.
- Let the first of two exchanges of the scatter be the second copy of the reads ([an estimate](bytes-before-pairs.md#why-the-scatter-stays-at-055)).
