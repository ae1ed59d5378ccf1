# One pool of memory, in which everything can spill

**What this says of the allocator has been replaced** by [a heap of pages](heap-of-pages.md).

## The problem

At `1e8ecc8` the k-mer table could spill and the graph could not ([memory.md](memory.md)). So a node had to predict the
graph, from curve fits that assumed reads of 150 bases, and to keep room for it with four kinds of lease and five
settings. When the prediction was too low, the job stopped halfway and asked for more memory, sometimes twice. Every new
stage would have needed a fit of its own.

## The design

There is one rule: reserve from the node's pool, or spill. The pool has one setting, its size. It lives in a crate below
the table and the graph, and a stage reaches it through its team.

| Priority | What has it | When the pool is full |
|---|---|---|
| Working | Hash tables, and the bucket that a task has loaded | It evicts the other two. Tables stop growing at three quarters of the pool. |
| High | Shuffles, unitigs, links, the index of anchors, contigs | It evicts the low, and then goes to disk itself. |
| Low | Super-k-mers, counted shards, fragments | It goes to disk. |

Nothing evicts its equals. A stage scans its data from end to end, so replacing one part of it by another, as LRU would,
only adds writes. I did not try mapping the spill file and leaving all this to the kernel: mapped pages count as
resident, so `--memory` could then be kept only by a cgroup.

The graph's interface changed to match. A stage loads one bucket, and can no longer look up any unitig of its node at
random. The prediction and all refusals after the start are gone. What is left of the model is a minimum, checked before
anything is read, and one factor for `thresh plan`.

A partition too large for its thread is counted in passes, as before. If even its solid k-mers do not fit, its junctions
are now divided by hash and each part is compacted as a partition of its own, since gluing does not care how junctions
were partitioned.

## Measurements

The machine had a load of 50 to 240 on 32 cores throughout. CPU times are from two builds run side by side, once each.
Wall times say little. The input is the yardstick's `wheat` at 100 Mb, on 2 nodes of 4 threads, with the state on disk.

**When nothing spills,** the contigs are the same and the cost is about 2%:

| User CPU seconds | `1e8ecc8` | `a701eef` |
|---|---|---|
| Three rounds | 87.0 | 89.0 |
| `--unitigs -k 31` | 22.1 | 22.5 |

**In 800 MiB,** which is a byte for five bases, the default assembly with pairs gave the same contigs:

    bench/run spill --megabases 100 --scratch DISK

| Without a limit | With it | The nodes' peaks together | Written to the spill file | Read from it |
|---|---|---|---|---|
| 28.4 s | 42.3 s | 658 MiB, and 29 MiB of page cache on average | 6.4 GB | 11 GB |

The peaks are the kernel's, and the spill file was kept out of the page cache. The saved reads were not. The ratio was
1.5 in this run and in one more, and 2.1 in a run before the prefetching described below. CPU time grows from 75 s to 108 s.

**This does not show that 500 Mb in 4 GB takes at most twice the time.** That job moves five times the bytes over the
same disk, with four times the threads, and a busy machine flatters the ratio. This disk does 1.5 to 2.2 GB/s, so it
needs about 45 s for 85 GB, while a quiet machine would assemble 500 Mb in about 25 s if its disk cost nothing. I expect
2 to 2.5 times. The index of anchors and its lookups are about 40% of what is written, and are where to look first.

**Near the minimum,** `bench/run limits --megabases 6 --seed 91` on `wheat`, `skew` and `motif` made 180 runs, about
half with a node killed. None took more than 0.87 of its limit, and all that finished matched the reference. The only refusals
were at the start, below the minimum. It is slow there: 100 Mb in 260M in all took three times the CPU time, mostly for
counting in passes.

**`thresh plan`** names 0.85 bytes for each base, and the overhead. With 1.6 Gbases on 3 nodes of 2 threads it named about 537 MiB:

| Reads | 150 bases at 40x | 100 at 40x | 250 at 40x | 150 at 20x | 150 at 80x |
|---|---|---|---|---|---|
| Used by the default assembly, MiB | 479 | 523 | 499 | 661 | **323** |

It cannot see the coverage, so at 80x it names two thirds too much.

## Trade-offs

**Merging a shard's super-k-mers.** One hash table for the whole shard takes five times the shard's size. `937c857`
sorted the records by partition first and merged each partition in a small table. That needs little memory, but took 7%
more CPU time for unitigs (25.5 s against 23.8). Since `8e83c77` the whole shard is merged at once if its table takes at
most a sixteenth of the pool, and is sorted first otherwise.

**Freeing disk space.** Each extent used to be punched out of the file when it was dropped, which locks the file, and
the kernel read ahead into extents that nobody wanted. With a list of free ranges and no read-ahead but our own
(`ea6d446`), one round at k=113 took 13.9 s instead of 18.2, against 7.0 without a limit.

**Prefetching later buckets,** with write buffers twice as large, cut the times that a thread blocked from 101,000 to
68,000. Its effect on wall time was lost in the noise.

**The index of anchors** is not turned into hash tables when those would not fit. Its entries stay where they arrived,
and a table is built for each use. With the recruited reads left in place too, that cut the writes from 8.0 to 6.2 GiB.

## What I got wrong

- **I let the table of super-k-mers take all the working memory.** The lists of solid k-mers were then refused, ordinary
  partitions were cut into parts, and a job asked for 551M for its fragments where the old build finished in 250M.
- **Freed memory is not free memory.** The chunks of different buckets share the allocator's pages. Emptying buckets one
  by one while building tables took a node to 414 MiB of 400, with the pool within its limit. A chunk now returns its
  pages to the system when the pool is short. Together with the change to the index, the peak fell to 334.
- **A thread's overhead does not depend on k.** The old allowance of 10 MiB plus 4 for each further word was exceeded
  at k=31 once the graph used all the pool, and was a third too large at k=127. It is 16 MiB for any k.

## What is not counted

These are covered by the overhead and the slack, by measurement and not by construction.

- A task's copies of its bucket, and the block of records that it is about to send. Buckets are sized by the graph
  before rescue, so they can be several times the usual size where rescue adds much.
- The distinct super-k-mers of one partition, and their index, must be in memory together. They evict everything else,
  and exceed the limit if that is not enough. Splitting hot minimizers keeps them to a few megabytes unless it is turned off.
- Some lists with a few words for each unitig or anchor: the filter's flags, the labels of chains, and the sources of
  connections. They are a few percent of the graph, but do not spill.
- The page cache. A batch larger than the default [is counted now](bugs/memory-exceeded-with-large-batches.md).

## Measured again with the smaller index

`wheat` at 200 Mb on four nodes of four threads, on an idle machine, with the spill files kept out of the page cache. Without
a limit it took 10.5, 10.9 and 11.1 s. In `--memory 1600M` it took 21.2, 22.0 and 22.3 s, which is 2.02 times as long, and
spilled 10.4 GB. Of the 11 s more, anchoring has 3.1, extending 2.8, cleaning 1.8 and counting 1.2. A profile at 50 Mb
found no single hot spot in spilling. It has not been measured again at 500 Mb.

## At 500 Mb

At `37693bd`, `wheat` at 500 Mb in `--memory 4G` took 2.53 and 2.84 times as long as without a limit, and spilled 25 GB. The aim is 2.
These changes followed. They were not timed one by one at this size.

| What cost time | The change |
|---|---|
| Each page that went back to the system cost a fault when it was needed again | Freed memory is kept until the process nears its limit (`7926644`) |
| The system lets one thread at a time write to a file | A node has several spill files (`ab388c0`) |
| A value was read from the disk for each use | It stays while there is room, and is dropped without a write. The index and the recruits spill first (`ab388c0`) |
| A partition that was refused memory could be counted in hundreds of passes | It may have some of what the pool holds back (`d088add`). Letting it wait (`77e6a4e`) was given up |

Keeping freed memory has a price: it is resident as a whole, and the pool does not count it. So a process that stays near its limit
spills more (`5dd3351`), and one that is near its minimum keeps none (`015dbef`).

These runs are of `d6e08db` on a quiet machine of 32 cores, as 8 nodes with their state on a disk. The spill files were kept out of
the page cache as in `bench/run spill`. All six gave the same contigs.

| | Seconds | CPU s | The nodes' peaks together, MiB | Spilled |
|---|---|---|---|---|
| No limit | 14.1, 14.9, 14.0 | 365, 384, 355 | 14,410 | |
| `--memory 4G` | 33.2, 38.1, 30.8 | 483, 497, 460 | 3,560 | 19 GB |

**That is 2.3 times as long, so the aim is still missed.** The limited job takes a third more CPU time, and leaves the cores idle for
over half of its time. By the medians, extending loses 4.9 s, anchoring 3.4, linking and joining 2.0, and counting 1.0. Each run also
stalled for 3 to 10 s in a place of its own: in cleaning and publishing, in counting and linking, or in linking and joining. I suspect that
syncs wait for the spills to be written, but have not shown it.
