# Memory as a promise

**The model and the leases described here are gone.** [One pool, in which everything can spill](pool.md), has replaced
them.

## The problem

`--memory` gave half of itself to the table's budget and hoped. With 100M, eight nodes of four threads peaked at 163 MiB
on `wheat` at 100 Mb. With 10M and three rounds at 20 Mb, one reached 392 MiB. Sampling the peak resident size at each
change of phase showed four consumers that nobody counted.

| Consumer | What was seen | Remedy |
|---|---|---|
| The allocator | Reading peaked at 129 MiB and the graph at 341. Without huge pages and delayed purging, 56 and 150. | A node that is short turns thrifty. |
| Hash tables | Counting peaked at up to 213 MiB in later rounds, with an empty budget. | Tables lease their growth. If refused, they count in parts. |
| Spares | As large as the fragments, and always resident. | They spill like kept shards. |
| The graph | 3.2 times its fragments for unitigs, about 8 times with cleaning. | It cannot spill, so it sets the minimum. |

The model is `crates/cluster/src/memory.rs`. The size of the graph cannot be known from the size of the input, so there
are two checks. Below what no input would fit in, the command refuses at once and quotes an estimate. Above that it goes
on, and stops during counting if the fragments prove too many, with a figure extrapolated from those it has. Refusing on
the estimate alone would turn away deep coverage of a small genome, which needs almost nothing.

## Measurements

`bench/scale/scale.py memory`: 8 nodes of 4 threads, `wheat` at 100 Mb, state on disk, an idle machine, single runs. The
nodes would like 674 MiB. Peaks are the operating system's. Spills are not synced, and this machine's page cache held them.

| `--memory`, MiB | Peak, MiB | Sum, bytes a base | Spilled, GB | Wall s |
|---|---|---|---|---|
| 2,696 | 707 | 1.46 | 0 | 2.79 |
| 674 | 539 | 1.12 | 0 | 2.71 |
| 337 | 270 | 0.56 | 2.3 | 2.76 |
| 168 | 152 | 0.31 | 3.7 | 2.92 |

Errors cost little: `noisy` peaks at 762 MiB a node against 710 for `wheat`, since only its fragments are larger.

## What I got wrong

- **Turning thrifty after reading is too late.** The allocator kept what it had, and a node with 318M took 330. Now a node
  decides at its start unless it has sixteen times its floor, and a sixteenth of what is left is kept out of the budget.
- **Purging at once** took 2.7 million page faults on 8 nodes, and a delay of 10 ms 1.6 million, for 18 MiB more. It is 3 ms.

## After faults

[An audit](audit.md) saw up to 7% too much in serving jobs whose nodes were killed or stopped in the scatter. I suspected
the streams that condensing does not lease, but counting live bytes beside the resident size showed only 1 to 5 MiB more
on the heap. A node at 197 MiB of 190 had 142 live. The rest was the process's 20, and what the allocator held.

- **The slack was open to hash tables.** Since piles are condensed, those fill it in the scatter too. It is now left out
  of the budget.
- **A fault costs about 10 MiB** with two threads: a node with an empty heap stood at 27 MiB above its piles and the process.
  There is now slack for that, up to 8 MiB a thread. Three other settings of the allocator did not cure it.
- **Kept shards cost more than their size,** presumably because they pin pages. They now lease a quarter more.

I first added 12 MiB to the overhead instead. That refused jobs which fit, and was too little for large ones. The table has
the greatest peak of any node in MiB, on 5 to 7 nodes of two threads with one to three faults, on a very busy machine. The
order of minimizers also changed before the last column.

| `wheat`, `--memory` | Before | 12 MiB of overhead | Now |
|---|---|---|---|
| 20 Mb, unitigs, 120M | 124 in 6 jobs | 107 in 12 | 111 in 12 |
| 20 Mb, two rounds, 190M | 194 in 2 | 189 in 6 | 168 in 6 |
| 100 Mb, two rounds, 800M | | 813 in 1 | 731 in 1 |
| 20 Mb, two rounds, 125M | | 116 in 2; 1 refused | 114 in 2; 1 refused |
| 20 Mb, unitigs, 80M | | 65 in 1; 3 refused | **91** in 3; 1 refused |

The last row was a miss: one node of each such job took 8 to 17 MiB more than the others while it counted. The next
section is about that.

## Near the minimum

I printed each node's peak resident size and peak live heap at every change of phase, and the size of every large
partition. The node that stood out had a partition of 115,619 solid k-mers, and 34 MiB on its heap where the others had 17.
So the guess was right. But a sweep of limits, and the same probe, then found four more causes.

| Cause | What was seen | Remedy |
|---|---|---|
| A giant partition | Compaction took over 100 bytes a k-mer, and kept them. On `skew` at 10 Mb one node took 62 MiB, and the others 40 to 46. | A large partition is compacted in 19 bytes a k-mer. That and its solid k-mers are charged to the budget, which evicts piles and kept shards to make room. The node took 47. |
| The allocator's large pages | After a fault a node had 33 MiB of anonymous memory for 10 live, which I had put down to faults. mimalloc gives each size from 64 to 512 KiB pages of 4 MiB. | It is built without them: 21 MiB for 9 live. |
| Small chunks of piles | They came from the heap, where a counted shard's chunks stayed resident among the others, while hash tables leased their room. | Chunks are mapped from 16 KiB up. `noisy` at 56M fell from 52 MiB to 45. |
| Rescue | At k=127 it can find six times what the graph had. A job given 74M took 94. | Bridges stay packed until they are counted. The team then evicts for them, or stops. |
| The figure in a refusal | It was that of the first node to stop, and `skew` was refused again with it. | A node that is short stops counting, and the team names the greatest need. |

Splitting a giant by its junctions would bound its memory outright. I did not build that: by arithmetic, the pieces that it
cuts would cost the graph more than the partition costs now. Frugal compaction leaves the fragments as they were. It is
slower: from 16,384 k-mers on, at k=127, it added about 1% to the job, so long k-mers keep the quick way to twice that size.

### The sweep

    bench/scale/limits.py --inputs I --scratch S --seed 77 --jobs unitigs-31,unitigs-127,contigs-127,default

Five nodes and 10 Mb, on a seed that no remedy was made on, with a load of 50 to 150 on 32 cores. All but `motif` came from
the yardstick's generator. About a third of the runs have a node killed. Every job that finished matched the reference.

| Input | Job | Least accepted with 1, 2 and 4 threads, MiB | Runs | Fullest, MiB of MiB |
|---|---|---|---|---|
| `wheat` | unitigs-31 | 46, 58, 83 | 73 | 37 of 43 |
| `wheat` | unitigs-127 | 54, 78, 127 | 61 | 40 of 51 |
| `wheat` | contigs-127 | 68, 91, 140 | 73 | 51 of 68 |
| `wheat` | default | 65, 90, 137 | 78 | 63 of 75 |
| `skew` | unitigs-31 | 46, 58, 81 | 73 | 43 of 48 |
| `skew` | unitigs-127 | 59, 83, 130 | 67 | 53 of 69 |
| `skew` | contigs-127 | 79, 102, 150 | 77 | 63 of 81 |
| `skew` | default | 76, 100, 150 | 78 | 67 of 78 |
| `noisy` | unitigs-31 | 53, 64, 89 | 72 | 53 of 60 |
| `noisy` | unitigs-127 | 56, 80, 129 | 69 | 48 of 63 |
| `noisy` | contigs-127 | 74, 99, 147 | 79 | 78 of 94 |
| `noisy` | default | 74, 98, 146 | 73 | 76 of 87 |
| `motif` | unitigs-31 | 48, 60, 84 | 74 | 33 of 37 |
| `motif` | unitigs-127 | 72, 96, 145 | 73 | 56 of 72 |
| `motif` | contigs-127 | 113, 137, 186 | 79 | 97 of 123 |
| `motif` | default | 112, 136, 184 | 86 | **144 of 136** |

Before, on another seed and with two threads, `skew` unitigs at k=31 exceeded most limits from 56M to 68M, by up to 20%.
`wheat` was accepted from 60, 78 and 92 MiB for the first three jobs, so no more is refused now.

That sweep did not pass:

- **One run took 144 MiB of 136,** on `motif` with one thread and a node killed. Sixteen more with kills in chosen phases
  took at most 108, and I wrongly suspected a new sample that left the motif's minimizer unsplit. See below.
- Twice, on `noisy` with a kill, a job was refused three times in a row, each time with a greater figure.

With `--without splitting`, `motif` has partitions of millions of k-mers. On four nodes the jobs kept their limits or
named a figure, but at k=63 and 136M one was still counting after ten minutes, in so many passes over a small table.

The main job took 40.5 to 42.8 CPU seconds in six runs, against 43.8 to 46.9 before, with other changes in between. At
1,000 nodes and 500 Mb, in one run on a busy machine and from zstd files, the median node took 47 MiB and the largest 90.
The seven largest were all among nodes 0 to 10, so their cause is not a giant partition.

### The last overshoot

Kills at random moments, and not in chosen phases, repeated it in 10 of 103 runs: whenever the fault came late in the first
round. A trace showed 38 MiB resident from then on that nothing held. The program of the first epoch had got that memory
for its kept shards, and the next epoch's program, on another thread, had freed it. mimalloc leaves such blocks to the
thread that owns their pages, which sat idle in Tokio's pool. Each epoch's program now has a thread that ends with it.

| `motif`, default assembly, 136M, one thread | Runs with a kill late in the first round | Fullest node, MiB |
|---|---|---|
| Before | 21 | 145 |
| After | 25 | 113 |

The sweep was then repeated at `fb04019`, with `--seed 79 --jobs unitigs-31,contigs-127,default --threads 1,2`. None of its 598
runs took more than 0.84 of its limit, and every one that finished matched the reference. **It still exits with 1:** of 114
refusals, two were of a figure that the job had itself asked for, both in the default assembly, whose later rounds can ask again.

## What is still only a model

- The graph's peak is a multiple of its fragments and of what rescue finds. The multiples were measured on simulated reads.
- The index with which rescue or a lookup opens a partition is not charged while it is built, nor are the walks under way.
  They have the room of a thread's hash tables, which a partition of several megabytes of super-k-mers could outgrow.
- A batch larger than the default is not allowed for.
- When a thread's charge overdraws the budget, the others give up their hash tables only at the end of a partition.
- A build from outside the checkout, such as `cargo install --git`, has the allocator's large pages.
- A figure is for the step that was reached, and for the present team. Rescue, a later k or a lost node can ask again.

A node that does exceed its limit says so in the log.
