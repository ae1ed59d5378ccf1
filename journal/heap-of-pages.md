# What spilling costs, and a heap of pages

## The profile

Inbred `plant` at 100 Mb and 13x (1.35 Gbases), with `-k 59` on 2 nodes of 2 threads, at `9e5e544`. Single runs on a busy machine, which slowed the limited one by about a quarter.

| Phase | CPU s, ample | In `--memory 480M` | Of that in the system | Page faults, thousands | Spilled, MB | Read back |
|---|---|---|---|---|---|---|
| Scatter | 2.4 | 3.7 | 1.0 | 101 | 670 | |
| Count | 6.4 | 8.7 | 0.7 | 112 | 250 | 700 |
| Link and join | 2.6 | 4.8 | 1.0 | 128 | 100 | 620 |
| Clean | 1.7 | 3.2 | 1.3 | 164 | 110 | 10 |
| Anchor and recruit | 4.4 | 7.5 | 2.4 | 334 | 1,040 | 1,050 |
| Extend | 6.3 | 20.0 | 4.1 | 421 | 2,250 | 6,700 |
| Spell | 3.5 | 6.0 | 1.1 | 143 | 100 | 370 |

Half of all that was spilled came from extending, which loaded and stored its buckets at every step. And a job that may hold 480 MB faulted in 5.7 GB.

## The roofline of the table's bytes

The super-k-mers are 0.68 bytes a base, and the pool holds 0.2. So 0.48 must be written once and read once, and the scatter wrote 0.49. The fragments and the walks' table added 0.18 written
and 0.46 read, and [now add](counting-in-stretches.md) 0.04 and 0.02.

Cutting the reads again, a third of the shards at a time, would write none of the super-k-mers. It was not built. Two more passes cost 1.1 CPU seconds a Gbase, where spilling costs about 0.3. They also read 0.5 bytes a base of saved
batches, against 0.96 written and read. So it wins only on a disk that the page cache does not hide, and there by half of this one part.

## Why the faults

A node that was short kept freed memory up to a ceiling, and then had mimalloc return all of it. That happened 210 times in one job, and huge pages were off. These are runs of one node of 4 threads in 450M.

| | Faults, thousands | Times that all was returned | System CPU s |
|---|---|---|---|
| As it was | 1,210 | 210 | 8.5 |
| With huge pages, and nothing returned between phases or when a chunk is freed | 1,080 | 575 | 10.4 |
| That, with a fifth less pool | 510 | 65 | 8.0 |
| **A heap of pages for blocks from 16 KiB on** | **200** | | **5.8** |

I expected the second row to be enough. But mimalloc keeps each 32 MiB of its arena for one class of sizes, and starts each thread's search elsewhere. So it spreads over far more addresses than it has blocks, and after
returning its free pages it cannot tell those from the ones that it has freed since.

The heap has one list of resident free ranges for all threads and sizes, with the best fit first, and takes fresh pages only if nothing fits. At the ceiling it gives back just the excess. The list is the one that the spill file uses.
It replaced the three kinds of room, the mapping of large arrays, and the returning of single chunks. I did not try jemalloc, which keeps such lists too, but would be a second allocator in C.

| 1 Gb at 13x in `--memory 4G`, `-k 59`, 32 quiet cores, in turn | Before | With the heap and [stretches](counting-in-stretches.md) |
|---|---|---|
| Faults, millions | 17.0, 17.1, 17.1 | 3.2, 3.2, 3.2 |
| System CPU s | 275, 166, 163 | 135, 105, 109 |
| Wall s | 39.1, 32.6, 33.4 | 32.3, 31.2, 31.4 |
| The fullest node, MiB of 512 | 447 | 467 |

The faults that are left come when a phase of small blocks, which are mimalloc's, follows one of large ones. With ample memory the peak fell by 9 to 19%, since no block is rounded up to 64 KiB.
Nodes in the least memory had had no ceiling, and now and then went 1 or 2 MiB over. Now none did in 14 jobs. Eight of those were `plant` at 16 Mb on five nodes, six of them with a node killed, where the fullest took 51 to 55 MiB of 57.

## With ample memory, and in one large node

`plant` at 150 Mb and 40x from a fresh seed, on 32 quiet cores with the state in memory, in turn. The old build is `5d5ab43`, and the new one has the heap and the stretches. Each row had one checksum.

| | Wall s, before | After | Counting, CPU s, before | After | Peak MiB, before and after |
|---|---|---|---|---|---|
| `-k 85`, 8 nodes | 7.9, 7.7, 7.1 | 7.2, 7.1, 6.9 | 39, 35, 32 | 27, 26, 25 | 6,435, 5,427 |
| One node of 32 threads | 11.8, 8.1, 9.0 | 7.7, 7.6, 7.2 | 38, 35, 34 | 27, 27, 25 | 5,468, 4,999 |
| That, in `--memory 2500M` | 17.1, 15.4, 15.2 | 11.1, 10.7, 10.3 | 73, 66, 65 | 34, 33, 30 | 2,198, 2,248 |
| `--unitigs -k 31`, 8 nodes | 4.8, 4.9, 4.3 | 6.0, 4.5, 4.3 | 28, 27, 23 | 29, 25, 23 | 8,171, 7,439 |

The host held the cores back during the set of runs that has the 6.0 s.

## What I got wrong

- **The heap's one lock was held for 1.4% of all CPU time.** That is nothing with 4 threads, and would have been a queue with 64. Each thread now keeps its last 32 blocks, which leaves 0.5%, and a node of many
  threads leaves blocks of up to 64 KiB to mimalloc.
- **The system joins small pages into huge ones unasked,** 16 MiB at a time, and would fill the gaps that the heap has given back. I saw no overshoot from that, but the margin now allows for it, and a node takes no new
  huge pages once it has met its ceiling. The faults above rose to 340,000 with this and the last change.

A node now keeps its peak until it ends, also while it serves lookups.
