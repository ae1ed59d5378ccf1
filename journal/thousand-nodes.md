# A thousand nodes on one machine

`bench/scale/scale.py` on an idle machine of 32 cores, with state on disk. Inputs are the yardstick's unless said
otherwise. Every run equals the reference. Times include starting and ending the processes. Later figures are in
[the final measurements](final-measurements.md).

| `wheat` 100 Mb, nodes | Wall s | CPU s | Messages | Connections | Barrier, ms | Leader's messages a second | Peak MiB |
|---|---|---|---|---|---|---|---|
| 1 | 2.73 | 38 | 0 | 0 | 0 | 5 | 5,080 |
| 8 | 2.34 | 52 | 10,622 | 28 | 0.6 | 41 | 708 |
| 64 | 3.07 | 74 | 132,705 | 2,016 | 2.8 | 290 | 111 |
| 256 | 4.47 | 119 | 254,165 | 3,840 | 4.6 | 870 | 52 |
| 1,000 | 9.61 | 257 | 998,170 | 30,724 | 22 | 1,024 | 52 |

At 500 Mb, three runs in turn took 18.6, 10.4 and 10.1 s on 8 nodes, and 24.6, 22.3 and 22.3 s on 1,000: medians 2.1
times apart. The leader's load was no higher than at 100 Mb. With ten nodes killed one after another, the job took 34 s
at 100 Mb (2 s apart, before the last two changes below) and 56 s at 500 Mb (4 s apart). In that last run the launcher
took a recovery for a standstill, and restarted the dead.

## Where the time went

- **Huge pages.** 28% of all samples were the kernel compacting memory for pages that the allocator takes before `main`.
  The launcher now turns them off for its children if those outnumber the cores. On a busy machine at 20 Mb, system time
  fell from 181 to 89 s.
- **Empty rounds.** The last rounds of joining move almost nothing, at 61,000 frames each. One node now does them alone.
- **Streams.** 16 shards a node made 16,384 streams in each sender, grown from nothing for five batches. There are now
  4,096, sized once, as frames are. With starting the nodes in parallel, 500 Mb went from 27.3 to 22.3 s.
- **The first node had everything**: the root of reductions, often the leadership, and by a tie the heaviest shard. It
  was 20 MiB above the rest on 40 nodes, and is probably the node that peaked at 90 to 98 MiB at 500 Mb, against a bar
  of 96. Ties now go to the last rank; three runs since peaked at 82 to 94 MiB (`final-measurements.md`).

What is left at 500 Mb is 1.5 s to start, 2.5 s to exit, and a scatter that takes twice as long, as every byte moves twice.

## Hot k-mers, on real processes

The busiest owner over the mean, as bytes received / inserts, at 100 Mb. All but `skew` are from `thresh simulate`.
`journal/hot-kmers.md` has the remedies one by one. A job can no longer turn them off; the table's example `measure` can.

| Input | 64 nodes, off | on | 1,000 nodes, off | on | Peak MiB at 1,000, off | on |
|---|---|---|---|---|---|---|
| `skew` | 2.78 / 2.26 | 1.02 / 1.03 | 30.7 / 21.8 | 1.21 / 1.33 | 654 | 53 |
| `hot` | 4.36 / 3.18 | 1.07 / 1.05 | 58.7 / 39.0 | 1.50 / 1.39 | 246 | 52 |
| `motif` | 3.69 / 5.10 | 1.01 / 1.02 | 41.3 / 65.3 | 1.22 / 1.31 | 1,643 | 67 |
| `sorted` | 1.16 / 1.44 | 1.03 / 1.03 | 3.29 / 8.73 | 1.24 / 1.25 | 325 | 52 |
| `lopsided` | 1.16 / 1.44 | 1.01 / 1.02 | 3.29 / 8.72 | 1.14 / 1.21 | 344 | 56 |

On one machine the failure shows in memory more than in time, since a hot node gets the cores that others leave idle:
`skew` on 1,000 nodes takes 10.2 s without the remedies and 10.1 with them, and `hot` is 9% slower with them. On 8 nodes,
`skew` took 2.48 s and `wheat` 2.58. `motif` cost 1.9 bytes a k-mer and hop, against the bar of 1.4,
until junctions were [split in runs](hot-kmers.md#splitting-in-runs).

## Light exchanges through the heads of rows

A full exchange among 1,000 nodes costs 62,000 frames, however little it carries. A light one cost 2,000, but all of it
passed through one root, which limited it to 4 MB. Nearly all shuffles of the graph are between that and 100 MB.

A light exchange now goes to the first node of the sender's row, to the first node of the receiver's row, and to the
receiver. That is 3,000 frames and three hops instead of four. Each of the 32 heads carries what the root did, so the limit is
129 MB. The few records of reconciling and of the report go that way too.

One round at k=111 on `wheat` at 20 Mb, with 1,000 nodes, took 177 CPU seconds before and 131 after, in one run each. The
machine was busy, and an idle node's pings cost CPU time for as long as the run lasts, so that is only a rough figure. Wall times
could not be compared. At 100 Mb, the sizes of the shuffles make every exchange of link, join, clean, extend and spell a
light one. Full exchanges remain for ingest, the sample, the scatter, the checkpoint, the four large shuffles of
anchoring, and publishing. About 180 light exchanges and reductions remained too. Gluing has since dropped those of
its reductions that decide nothing, and the rest are the next thing to reduce.

The whole default assembly of `wheat` at 20 Mb gave the same contigs on 1,000 nodes as on 8. The heads of rows peaked at 40
to 47 MiB, and node 0 at 88.

## One round, and fewer wake-ups

The aim was 3.5 times the time of 8 nodes, for the default assembly of `plant` at 100 Mb. **It is missed.** These ran in turn, with the state on a disk, and all gave the same files.
The later build has [walks without barriers](cleaning-among-junctions.md), writes the frames of light steps from the program's own thread, and runs its nodes under `SCHED_BATCH`.

| Seconds on 8 nodes, and on 1,000 | `296a15fa` | `6a65972a` |
|---|---|---|
| Other tenants took cores | 11.4, 58.7 and 8.7, 38.0 | 10.1, 55.9 |
| A quiet host | 6.2, 25.4 | 5.8, 23.6 and 5.8, 21.7 |

The quiet ratios are 4.1 and 3.7. A faster job will raise them, since most of what 1,000 nodes add is fixed. The walks gave 0.7 s. The other two were not timed apart there; on 196 nodes,
`SCHED_BATCH` alone saved 7% of the CPU time in one run. The busiest node receives 1.39 times the mean, no send buffer exceeded 5.4 MiB, and the largest node took 86 MiB.

Starting takes 3 s and ending 3 more. On 196 nodes, most of the ending was the clearing of their folders. An exchange that is not light costs 0.13 s even if it is empty, and a light one 17 ms.

## The leader's memory

With the pairs' passes and the piles, the ratio had grown to 4.8, and node 0 to 108 to 118 MiB. It reached that at the start, as the leader: the task that answers a node's heartbeats
was as large as the largest answer, a thousand times over. Each node also chose the rounds from the whole sample by itself, in 20 CPU seconds in all. Now the root alone does.

| The same sample, in two rounds | Seconds on 8 nodes | On 1,000 | Ratio | The largest node |
|---|---|---|---|---|
| With a cold page cache | 7.2 | 26.9 | 3.8 | 94 MiB |
| Again | 4.7 | 22.8 | 4.9 | 84 MiB |

So the 96 MiB are met, and **the 3.5 is still missed**, by more as 8 nodes get faster. Starting takes 3.2 s and ending 3.4, which alone is 1.4 times the job on 8 nodes.
The rest is the cost of each frame, spread over all steps. [On separate hosts](a-thousand-hosts.md), other things grow.

## Starting and ending

One profile of `plant` at 100 Mb had 46 CPU seconds in the 3.7 s before ingest, so only 12 of the 32 cores were busy. TLS handshakes were 12 of those seconds, page faults 4, and making files and folders 5.
A node syncs ten times before it reads, and five times as its folder is cleared. The launcher cleared 1,000 folders a second with 32 threads, and with under 2 cores. So the disk's flushes probably bound both, though that was not shown.

| Change | Why |
|---|---|
| Small files are deleted without further threads | The launcher started about ten for each folder. On 200 nodes its threads spent 1.6 s in mapping stacks, and 1.6 s in syncs |
| A node no longer lists its job's folder in order to check that | That was a million names in all, under the lock that making a folder needs |

| Seconds | 8 nodes | 1,000 | Ratio | Starting | Ending | The largest node, MiB |
|---|---|---|---|---|---|---|
| The first change, under `perf` | 4.8, 4.7 | 23.3, 22.3 | 4.9, 4.8 | 3.7, 3.8 | 3.5, 3.2 | 86, 77 |
| Both, on a later build; the first run was cold | 4.3, 4.3, 4.2 | 25.7, 21.4, 20.3 | 6.0, 5.0, 4.9 | 2.9, 3.4, 3.3 | 3.0, 2.3, 2.3 | 82, 88, 87 |

So starting is no shorter than the 3.2 s above. Ending is about a second shorter than the 3.4, though the builds were not timed in turn.

| Not taken | Why not |
|---|---|
| A node connects to its likely peers as soon as it runs. That is `5a9ae913`, which was undone | See below |
| One sync of the whole filesystem for all folders | It waits for the writes of every other user |
| Fewer syncs for each folder | Each orders a step that a power cut must not undo, such as the manifests' going before the batches |
| A shorter manifest. It has 270 KB at 1,000 nodes, mostly default values | All of them take about 2 CPU seconds to write and read |

**Connecting ahead** would let the handshakes use the idle cores. On 320 real hosts, connecting took 2.2 s after 3.1 s of election and gathering, nearly all of it idle. It never ran there.
Its connections also change every draw of the simulator, and two seeds that must pass then failed on that commit. Their causes seem older, and are not mended.
In seed 27 of `links_that_the_job_itself_fills_cost_no_host`, a client takes 52 s and the sample 71, and the job misses its limit. Seed 42001982 with pairs [waits for a crawling disk](bugs/restart-waits-for-a-crawling-disk.md).

**The 3.5 is out of reach of these two alone.** It needs 14.6 s, and the steps between them take 14.7. In the profile those had 326 CPU seconds, where 8 nodes needed 103 for the whole job. About a quarter is the kernel's sending, receiving and waking.
So the ratio stays at 5.0. Those 326 CPU seconds fill 32 cores for 10.2 s, and starting and ending take 5.6. Steps without any waiting would therefore still give 3.7. The nodes' own work has to fall, and [its profile is flat](what-240-hosts-wait-for.md#a-thousand-nodes).
