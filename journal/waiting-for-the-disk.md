# Where a thin sample in little memory waits

The job is inbred `plant` at 2 Gb and 13x, which is 27 Gbases, in `--memory 8G`. It ran as 8 nodes on 32 quiet AMD EPYC cores, in a virtual machine with 128 GB. The disk writes 2.3 GB/s,
and has ext4 without a journal, mounted with `discard`. All runs had the same contigs.

## The profile

These are single runs of `70df76ba`. The counters of the kernel were read whenever node 0 entered a phase. The limited run is the second in its machine, since the first pays for each page that the host has to find.

| Phase | In 60G: wall, CPU s | In 8G | Spilled, GB | Read back | Faults, millions |
|---|---|---|---|---|---|
| Ingest and sample | 7.4, 156 | 7.3, 159 | | | |
| Scatter | 4.2, 115 | 4.5, 127 | 12.7 | | |
| Count | 5.2, 159 | 5.3, 160 | 1 | 14 | 0.3 |
| Link, join and clean | 5.6, 156 | 6.7, 177 | 2 | 2 | 1.1 |
| Anchor and recruit | 5.6, 165 | 8.4, 226 | about 18 | 18 | 2.7 |
| Extend | 5.8, 167 | 8.8, 235 | about 14 | 55 | 2.0 |
| Spell | 3.6, 99 | 4.2, 112 | | 2 | 0.1 |
| **Publish and exit** | **2.7** | **13.2**, 34 | | | |
| All | 40.2, 1,044 | 58.5, 1,230 | 48.8 | 91 | 6.3 |

That limited run was a trial that gave no disk space back. Three runs of the code as it was took 12.0 to 12.7 s to publish and exit. **So the cores wait in one place, and it is not one that spills.**
The stacks showed a few threads in `sync_file_range`, waiting for the disk's queue, and the others waiting for the lock of the draft.

## What each change gains

| Design | Publish and exit, s | The whole job |
|---|---|---|
| As it was: 12,000 requests to the disk, and the free tail of a spill file is given back at once | 12.0 to 12.7 | 59.4, 63.4 |
| No space is given back | 13.2 | 58.5 |
| That, and the drafts are written only by the final sync | 8.9 | 59.9 |
| 2,000 requests of up to 4 MiB, and the tails are given back | 12.2 | 58.4 |
| **Those requests, and all long free ranges are given back when extending ends, on a thread of their own** | **4.8, 4.7, 6.2** | **51.6, 49.4, 46.7, and 60.3 as the first run** |

When extending ends, the index and the recruited reads die, which are two thirds of the spill files. Much of them is dirty in the page cache, and is written for nothing. Their ranges lie among live ones, so the tail was never free.
Giving back a tail also stopped the node's writers, for up to 2.7 s in cleaning. The trimming was not tried with small requests, and I cannot say whether it helps more in this machine or in its host.

The exit still takes 2.4 to 3.1 s, in which the file system discards 25 GB. The command could return before its nodes have ended, but that would only hide the cost.

**The index** has 7.7 GB, and is looked up five times. Each lookup loaded it in four passes of a third of the pool. That evicted as much other data, and its blocks of 2 MiB needed fresh pages, since the evicted ones were smaller.
Now an index of over half the pool goes straight to disk, and is read in passes of a twelfth. The rows are one node with an eighth of the job in 1G.

| Passes | Spilled, GB | Faults from anchoring to extending, thousands |
|---|---|---|
| 4 | 5.85 | 518 |
| **14** | **5.13** | **309** |
| 36 | 5.10 | 308 |

In the whole job that saves 6.3 GB of 48.5, and about 40 of the 457 CPU seconds of those phases. Values are also read without zeroing their memory first, which was not timed by itself.

## The roofline in bytes

The pools hold 6.5 GB. The floor is that of these algorithms: what does not fit is written once, and is read once for each use.

| Data | GB | Uses | Least written | Least read |
|---|---|---|---|---|
| Super-k-mers | 19 | 1 | 12.5 | 12.5 |
| The index | 7.7 | 5 | 7.7 | 38 |
| Recruited reads | about 8 | 3 | 8 | 24 |
| Positions, extensions, the graph and what was set aside, beyond the pools | about 5 | 1 or 2 | 5 | 7 |
| All | | | 33 | 82 |
| **Measured** | | | **42** | **89** |

The rest is the index's entries and the questions, which are written once on their way. Saved reads, checkpoints and results add 23 GB written, and 31 GB read.
While the page cache holds all this, spilling now costs a tenth of the CPU time: 1,156 s against 1,044.

| Not built | Why |
|---|---|
| An index of 12 bytes an entry on disk, for 20 | It saves 3 GB written and 15 read. By estimate, unpacking costs the CPU time that copying saves |
| Reading only the pages that a late lookup needs | The smallest still has a question for each page |
| Keeping the reads that one pass has asked for, for the next | A bucket is spared only if the next pass asks for no other end of it |
| Bypassing the page cache | 130 GB take this disk about a minute |

## Against `4f0f696`

The two builds ran in turn on fresh seeds, 9411 and 9412, with the state on the disk. The new one is `e167fa1d`, which also has faster kernels. Each build gave one checksum for each row. The first runs paid for fresh pages.

| Job | `4f0f696`, s | `e167fa1d`, s | Ratio of the medians | Goal | Median CPU s | Spilled, GB |
|---|---|---|---|---|---|---|
| 2 Gb, inbred, at 13x in 8G | 130.4, 112.4, 120.2 | 43.3, 43.5, 43.0 | 0.36 | 0.4 | 2,952, 1,131 | 110, 42 |
| 1.5 Gb at 40x in 56G, with the reads in memory | 129.1, 115.4, 114.6 | 72.2, 64.3, 63.3 | 0.557 | 0.55, **missed** | 2,969, 1,724 | 0 to 2.6, 0 |

The second row spills nothing. Its longest phase is ingest, with 13.3 to 14.5 s, in which it saves 31 GB.
**Neither row was run under a cgroup.** There the page cache counts against the limit, and the disk would set the pace of the first.

## What I got wrong

- I expected the idle cores in extending, where most is spilled, and began by reading that code.
- I then blamed giving back the tails, and next the number of requests. Neither alone changed anything.
- I first read all spills by a raw system call. The tests of hanging disks wrap the C library's, and two failed. Buckets had been read so before, out of those tests' sight. Now all reads go through the library.

## Evaluating, submitting and querying

These are 2 nodes of 4 threads on a busy machine, with inbred `plant` at 60 Mb and 13x. The answers were the same.

| | `4f0f696` | `70df76ba` | Now |
|---|---|---|---|
| `evaluate`, CPU s of comparing | 7 | 6.2 | 4.4 |
| `submit` of gzip pairs, Mbases a second | 380 | 440 | Unchanged |
| `query` of 10 million 31-mers, wall s | 9.5, 9.6 | 7.7, 7.9 | 3.1, 3.0 |

**`query` was the worst.** Client and nodes together used less than one core, since each batch takes a dozen round trips and the next waited for it. Eight are now under way, but only while each is answered in half a second.
A slow link or a crawling disk thus gets one at a time, as the sizing of the pieces assumes.

**Comparing** hashed each k-mer of the assembly three times, and located its junctions one by one. It now remembers the number of each, tallies in an array, and locates 64 junctions at a time. What is left is spread thinly,
and two thirds of an evaluation are reading and counting. **`submit`** is bound by inflating, on one thread for each file.
