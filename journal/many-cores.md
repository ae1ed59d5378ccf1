# One machine with many cores

**Both aims are missed.** `plant` at 500 Mb was to take 0.75 of the time of `a0476b4d`, and takes 0.96. Inbred at 13x in `--memory 2G` was to take 0.7, and takes 1.0, where it had taken 1.05.
What did improve is a single node of many threads in little memory, from 20.6 s to 13.4. No change here alters a contig.

All times are from 32 quiet cores of an AMD EPYC with AVX2, with two gzip files and the state in memory. The machines differ by a tenth, so only figures in one row or one table can be compared.
These ran in turn, with seeds 8123 and 8124. The new build also has all other work since the release.

| | `a0476b4d`, s | Now, s | CPU s, before | Now | Of that in the system, before | Now |
|---|---|---|---|---|---|---|
| 40x | 22.95, 20.50, 19.55 | 20.29, 19.78, 18.85 | 567 | 546 | 68 | 50 |
| 13x in 2G | 13.37, 13.32, 12.59 | 13.38, 13.39, 13.07 | 300 | 321 | 62 | 47 |
| 13x on two nodes | 13.22 | 10.77 | 217 | 212 | 23 | 17 |

## Where the time goes

One run at 40x, on the fastest of the machines, took 17.4 s. Its 472 CPU seconds would take 14.7 s with no core idle.

| | Ingest | Sample, piles | Scatter | Count | Link, join, clean | Index, anchor, recruit | Extend | Spell, publish |
|---|---|---|---|---|---|---|---|---|
| Seconds | 3.84 | 1.65 | 1.67 | 2.23 | 1.68 | 2.17 | 2.11 | 1.61 |
| CPU seconds | 101 | 46 | 52 | 62 | 43 | 63 | 57 | 39 |

The profile is as flat as [before](flat-profile.md). The counting kernel has 11%, inflating 6% and the votes 3.5%. No other function of thresh has over 2%.
The system's share is in reading the saved batches (2.4%), writing and deleting them (2.6%), fresh pages, and waking threads. **So 0.75 needs fewer passes or less work in the design, and cannot come from a few loops.**

## One working node, or shared memory

A node that works alone, beside a standby, can be no faster than `--nodes 1`. So that stood in for it.

| 40x | Seconds | CPU seconds |
|---|---|---|
| One node, and eight over TLS, before any change | 20.5, 20.9 | 544, 574 |
| One node, and eight that share memory | 20.0, 20.0 | 533, 545 |
| Eight that share memory, and eight over TLS | 20.0, 21.2 | 545, 581 |
| The same on another machine | 17.4, 18.5 | 472, 505 |
| The same at 13x, twice each | 8.56, 8.62 and 8.52, 8.60 | 224, 224 and 222, 223 |

Shared memory gains 6% at 40x in two single comparisons, and nothing at 13x, which I cannot explain. It is as fast as one node, and a crash still loses only an eighth of the work. So the standby was not built.

Each end of a connection writes into [a ring of its own](../crates/transport/src/shared.rs), and the socket only wakes the other end or shows that it has died. Plain TCP after the handshake would have been shorter, but could be
overheard. A Unix socket would still copy through the kernel. Only up to eight nodes of one command use rings, and only with 512M each, since a node has about fifty. `sent_bytes` counts those bytes, and the loopback device does not.

## Why one large node was slow

It was slow only when short of memory, and then its cores were idle for half of the time. A trace of the system calls of a job of 62 Mb showed 8,900 new threads, since a short node started its workers anew for each list of tasks.

| One node of 32 threads, 13x in 2G | Seconds | CPU seconds |
|---|---|---|
| As it was | 20.6 | 338 |
| Threads are kept until the heap has no free pages, and all of them empty the stages of a shuffle | 19.0 | 326 |
| That, with blocks from 16 KiB on in the heap | 18.9 | 314 |
| The second row, and the heap is unlocked while the system takes pages, and a busy bucket is passed by | 13.4 | 315 |

The last two changes were timed only together, and on a machine that was up to a tenth faster. The heap's lock was held across `madvise`, which interrupts all 32 threads for each range. And all threads go through the buckets in one order, so they queued behind
whichever was spilling. With ample memory, larger slots in the stages took recruiting from 40 CPU seconds to 30 in one node.

## Small nodes are always full

Eight nodes of 256M took 1.8 million page faults at first, and 4.3 million in the end. I blamed my own changes, and undid each by a switch.

| 13x in 2G | Seconds | Faults, millions | Spilled a base |
|---|---|---|---|
| Eight nodes | 13.6 | 4.29 | 1.27 |
| With new threads for each list, as before | 13.7 | 4.27 | 1.28 |
| With mimalloc's purge after 10 ms, as before | 13.6 | 4.37 | 1.26 |
| Without huge pages, as before | 13.7 | 4.31 | 1.27 |
| With smaller stages and outboxes | 13.5 | 4.30 | 1.28 |
| With all four | 13.5 | 4.30 | 1.27 |
| With blocks from 8 KiB on in the heap | 13.4 | 4.30 | 1.27 |
| With a pool that is an eighth smaller | 13.2 | 4.33 | 1.27 |
| **Four nodes,** with smaller stages and outboxes and blocks from 8 KiB on | 12.4 | 2.27 | 1.07 |

None of those is the cause. The rings (7 MB a node), the longer slices and the unlocked heap had no switch, and a larger program may add to it.
A smaller pool spills no more, so the pool is cut to three quarters nearly all the time. Outside its heap such a node holds 65 MB, and the plan of its memory does not count the 32 MB that the allocator leaves free.
A replay of a node's allocations agrees: eight policies of placement gave at best 12% fewer faults than the best fit, while 8 MB more room halved them. So the default is now four nodes unless each of more can have 512M.

Slices of gzip now also use the 10 MB that each thread has anyway. With 20 MB, ingest on eight such nodes fell from 2.8 s to 2.1, and with 10 it takes 2.4.

## Small changes, and what gained nothing

| Change | By itself |
|---|---|
| Spilling lists are packed four columns at a time | In a loop of its own, packing takes 0.46 to 0.8 of the time, and unpacking 0.52 to 1.04. The size is the same. It had 4% of a job in little memory |
| A table in place of a binary search for the relatives of the sketch, and three loops that were not inlined or took a base at a time | Not timed. They had 2.5% of that job |
| No purge after 10 ms, and huge pages from twice the least memory on | Nothing here, as above. With 1,000 nodes on one machine the purges had 12% of the CPU time |
| `-C target-cpu=x86-64-v3` | None: 516 user seconds for 504, and 286 for 287 |
| Twice the shards, together with outboxes of a quarter of the size | None: 468 CPU seconds for 472 |
| Packing cells only once the pool is 75% or 88% full | None that a busy machine showed |

Without any link-time optimization the kernels lose their inlining, and the job takes twice the CPU time. Such a build is of no use for profiles.

## What is left

The first two have [since been tried](restructuring-the-kernels.md).

- **A gzip file of one member is inflated twice,** which the simulator's files of many members hide. Names and qualities keep copying from the unknown history, but from few of its places: after 1 MB of text, 20 to 92 in four real or simulated files, and 388 in
  one. Once under 128 are left, each could get a byte above ASCII, and the second pass could stop. That should save about 8% of such a job. A name that is not ASCII must then be caught before a batch is saved.
- **Profile-guided optimization** was trained, but its build did not end in time, so it is still unmeasured. It needs a sparse profile, or the kernels that the training has not run would count as cold.
- **In little memory,** coding the super-k-mers costs 25 CPU seconds, extending 27 more than with ample memory, and cleaning 14 more. The anchors are hashed again for each pass, with a position for each entry although few pass the filter.
- **Scratch at 0.1 GB a Gbase** is unchanged: 7.94 bytes a base with assertions, and 7.99 before, where [an earlier build](bytes-on-the-disk.md) had 7.6. The recruits are 1.33 of that, the extensions 0.79 and the connections 0.51. Each reading of those two that is saved gains only 0.05.
