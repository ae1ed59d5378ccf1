# Counting while sending, and the rest of the way to the clean graph

**These four waves have been replaced** by [six that are paced](paced-waves.md), and the walks [by others](steps-of-the-graph.md) that share the exchanges of joining.

**The problem.** On [240 hosts](sixteen-gigabases.md), ingest to cleaning took 54 of 97.5 s, and the cores were idle for most of it.
The aim was to take a quarter off those phases. **That aim is missed: on 64 hosts they are 6% shorter,** and 11% on a network of
1 Gbit/s. Nothing here has run on 240 hosts.

The hosts are virtual machines of 4 cores, whose network is tunnelled through those cores. Each has 1.67 Gbases of `plant` as one
pair of gzip files. Two sets of 64 took 25 and 39 s for the same build, so only runs on one set can be compared.

## What a trace showed

We logged each collective step on every host, and profiled whole hosts, the tunnel included.

- A job has about 350 steps, 125 of them from link to clean. 56 of those are hops of the walks, nearly all through satellites. The 90
  small steps of cleaning take 1.2 s of its 4.3.
- The pauses of 0.1 to 0.8 s at the end of large steps are mostly not lost packets. In one set of 16, the same host ended most of them in five
  jobs. It received at about half the usual speed, behind a queue of 200 ms. Larger or smaller socket buffers changed nothing.
- Which host counts slowest changes from job to job, and even within one. It takes 1.3 times as long as the median.

## The phases

Seconds on the slower set, in turns. The new build is `42f767c`, which also has that hour's changes to the pairs. All its runs gave one checksum.

| | `bb507ec` | New | At 1 Gbit/s: `bb507ec` | New | Bytes a base | The median host is busy |
|---|---|---|---|---|---|---|
| Ingest | 5.6, 6.2, 6.4 | 4.4, 5.2, 5.2 | 6.7 | 5.3 | 0.25 | 3.7 |
| Trim and sample | 0.5, 0.5, 0.5 | 0.4, 0.4, 0.6 | 0.7 | 0.6 | 0.00 | |
| Scatter and count | 10.0, 10.2, 10.2 | 9.8, 10.2, 9.9 | 13.6 | 11.9 | 0.585 | 8.4 |
| Link, join and clean | 4.9, 5.4, 5.4 | 5.2, 5.7, 5.3 | 7.1 | 7.2 | 0.18 | |
| **These together** | 21.0, 22.3, 22.5 | **19.8, 21.5, 21.0** | 28.1 | **25.0** | 1.01 | |
| The job | 36.8, 40.4, 39.0 | 33.2, 35.8, 34.4 | 53.2 | 46.4 | 1.58 | |

The mean peak of memory fell from 1.91 to 1.80 GB a host. With one host frozen, once at each place, the job took 38.0 s (among the waves), 42.4 (extending),
44.4 (spelling) and 45.4 (publishing), which is 1.10 to 1.32 times the median. With one file instead of `--parts` it took 39.3 s. These had the same checksum. The runs are `plant-064-waves-*` in `bench/results/`.

## What was kept

**Waves** (`4be7af1`). Each batch is cut once. A third of its super-k-mers are sent at once, and the rest are held and sent in three further
waves, while the other threads count the waves that are complete. A wave is only another inbox, so recovery did not change. We expected a gain
everywhere. But the slowest host's cores are full throughout, with the tunnel, cutting and counting, so at 300 MB a second
there is none: the same build without waves took 9.6 and 11.2 s. They gain where the network is the limit. The scatter on 240 hosts ran at
107 MB a second, which is about the speed of the capped runs above.

The first version lost: 6.6 to 6.9 s against 6.2 on the faster set. It held each batch's messages in an allocation of their own. Those of different waves
lay mixed in memory, so the bins could not reuse what was freed, and page faults took 2 CPU seconds a host. They are now held in chunks of the bins' size.
Before that, all threads also waited at the end of the scatter for one heavy shard.

**A thread for each file of mates** (`093a9e2`). Four threads took turns at the two files, so each wait for the disk or for a core
held up both. Short queues now lie between them. This is most of the gain in the table.

**Small exchanges in two hops** (`4c0679a`). Above 48 nodes, a shuffle of under 8 KiB a link is relayed along the grid, which takes 30 end marks
on 240 hosts instead of 239. On 64 the small steps of a job took 3.7 s against 4.1, in one run each, which is within the noise. It is there for
larger teams, where an empty exchange took 50 ms, and that gain is only expected.

**Half the index for the walks** (`8f9d96d`). From k = 65 it has every sixteenth seed, and a walk looks up one new seed at each step instead of all. Cleaning's
CPU time at 80 Mb fell from 7.8 to 6.4 s, in one run each. On 64 hosts the phase is no shorter, since its first hops wait for one host that takes up to four
times as long as the median, presumably with the partitions of a deep repeat.

**Bounded send buffers** (`f9613b9`). With over 32 links, the kernel holds about 64 MiB for all of them together, and no longer 4 MiB for each. That is for the
heartbeats that queued for 10 s on 240 hosts. On 64 it changed no time.

## What lost, or was not built

**A trial of the network** (`4be7af1`, removed in `f1d39c6`). Each host timed two all-to-alls of 12 MB, and one that received slowly got fewer shards and
hashes. It was in the build of the table above, and cost 0.014 bytes a base. Among equal hosts it marked six to eight of 64, and others each time.
A host that was capped at 700 Mbit/s measured the full speed, presumably because its cap lets such a burst through, and the job took 49.2 s with
the trial and 49.3 without. So one slow link still costs a job 40%. The remedy has to measure the real traffic.

| | |
|---|---|
| Two sending threads instead of one | Scatter and count took 7.4 s against 6.6, in one run |
| Prefetching the slot of the next record's first k-mer | 2.5 s against 2.5, three times each. Counting's profile is flat |
| Inflating each file on two cores | Not built. It costs a third more inflating, and with saving, trimming and the tunnel, the other two cores have about as much to do |
| Fewer bytes in the scatter | Nothing was found beyond [the earlier estimates](bytes-before-pairs.md#why-the-scatter-stays-at-055) |
| Sending second copies in the background | Not built. In ingest the network is idle, and in the scatter it is the limit |

## What to try next

- Place the last wave only when it is known who is ahead. The slowest host counts for a second longer than the median, and no trial foresees which it will be.
- Split the first hops of the walks in a heavy partition among threads.
- With 32,768 shards, a receiver appends two records at a time, each under two locks. That has [since been cured](paced-waves.md), and the waves are now six, and paced.
