# Recovery in the default assembly

## The problem

Losing one of 16 nodes and its disk at the worst moment should cost at most 1.2 times an undisturbed run. The fast
recovery of [recovery.md](recovery.md) served only `--unitigs`. The default has two long stretches between checkpoints,
and the worst moments are their ends.

- **At the end of cleaning,** the survivors scan the reads again for the lost shards, count those, and repeat link, join
  and clean.
- **At the end of joining by pairs,** they went back to the checkpoint of the graph, and repeated the whole stage.

## Measurements

`wheat` at 100 Mb, 16 nodes of one thread. A node gets SIGKILL and loses its folder. Every run gave the same contigs. The
machine was running other work at two or three times its cores, so wall times mean nothing, and the table has the user
CPU seconds of all processes. Each ratio is against the undisturbed run just before it.

| The node dies | Undisturbed | With the loss | Ratio |
|---|---|---|---|
| At 80% of cleaning (two runs) | 69.2, 68.1 | 78.8, 78.9 | 1.14, 1.16 |
| As spelling begins, with only the checkpoint (two runs) | 69.2, 68.1 | 94.6, 94.6 | **1.37, 1.39** |
| As spelling begins, with the memo | 70.2 | 80.5 | 1.15 |
| At 40% of extending, with the memo | 70.2 | 79.8 | 1.14 |
| While recruiting, with the memo | 70.2 | 78.4 | 1.12 |

Wall time will fare somewhat worse than CPU time, since the repeated steps have more barriers than most, and the lost
node's threads are idle. `bench/run default_loss` measures it. It has not been run on an idle machine, or at 500 Mb.

## The choice

**Survivors remember their results** (`Memo` in `pairs/src/lib.rs`): where the reads of each batch lie, and the extension of each
end. Batch numbers and unitig ids are the same in every team, so the new team runs the stage from the top and skips what
anyone remembers. An undisturbed run pays two reductions, and keeps 32 bytes for each pair until it has published. Its
nodes' peaks added up to 4.4 GB against 4.1, in memory that is the first to spill. A team that is killed whole still
goes back to the checkpoint of the graph.

I estimated two other designs from the profile, and built neither.

- **A checkpoint of the recruited reads** would split the stage in two. They are 0.7 GB for 100 Mb, so two copies would add
  about 3% to every run, and each half would still cost about 1.2.
- **Replicas of counted shards for the default** would spare the second scan. Bridging gaps needs the shards'
  super-k-mers, so each byte of the scatter would be sent once more. The scan is about half of that loss.

## Later: saving each pass of extension

On 64 separate hosts the memo was not enough. A job of 40 s took 55 s when a host was lost near the end of extending.

| The 15 s went to | Seconds | Now |
|---|---|---|
| Noticing the loss | 2.7 | The same |
| Restoring the copies of batches and of the graph | 1.6 | The same |
| Merging the alleles again | 1.2 | The same: see below |
| The index, and placing the lost batches | 2.1 | The same, since the scaffolds need the positions of all pairs |
| Recruiting all reads again | 3 | Only the ends that still need their reads are sent them |
| The lookups, three layouts and two later extensions | 5 | Each pass has a checkpoint, so only one layout is repeated |

The memo spared the computing, but on separate hosts the time is in the bytes and the barriers, and those were all repeated.

- **A pass saves the ends that it has changed,** with their paths (`pairs/src/evidence/saved.rs`). For `plant` at 20 Mb, the
  three passes take 12.9, 1.5 and 1.0 MB, beside 16.1 MB for the graph. They are *supplements*: checkpoints that do not
  replace the one before. A job that is killed whole resumes from them too.
- **A team that goes on recruits before each pass,** for the ends in a set that every node is sent, at one bit for each end.
- **The memo stays for the first pass,** which costs most, and for the placements. That of the later passes is gone.

`plant` at 200 Mb, 16 nodes of two threads, on an idle machine. "After" still had a checkpoint of the merged graph. A
node gets SIGKILL and loses its folder. Each case was run three times, and all gave the same contigs. A ratio is of the
medians. Bytes leave out those of the lost node.

| | Before: seconds | Bytes a base | After: seconds | Bytes a base |
|---|---|---|---|---|
| Undisturbed | 13.4, 11.6, 11.2 | 1.574 | 12.3, 11.9, 11.7 | 1.602 |
| Lost at 90% of cleaning | | | 13.7, 13.5 (1.14); the third kill came too late | 1.76 |
| Lost at 25% of extending | | | 13.0, 13.4, 13.8 (1.13) | 1.74 |
| Lost at 80% of spelling | 15.5, 15.4, 15.6 (**1.34**) | 2.05 | 12.7, 12.6, 13.0 (**1.07**) | 1.74 |

An undisturbed job sent 1.8% more, and I had allowed about 1%. The later build also has another change, to the keeping of
freed memory, so its undisturbed time does not show the cost of this one alone.

**So the checkpoint of the merged graph was removed.** It is in 25b40ee. I had hoped to pay for it by writing the
reports of forks in three words, but they took five and not the seven that I had counted. The shorter reports have stayed.
These runs are of `plant` at 50 Mb on 16 nodes, on a busy machine, in a build for tests.

| Bytes a base, and user CPU seconds | With that checkpoint | Without |
|---|---|---|
| Undisturbed | 1.571; 91, 89 | 1.555; 89, 91 |
| Lost at 30% of extending | 1.696; 98 | 1.733; 100 |
| Lost at 50% of spelling | 1.668; 100 | 1.707; 99 |

On one machine it gains no time that can be measured. On 64 hosts it should spare a little over a second of a loss.
Moving the graph's one checkpoint after the merge would cost no bytes, but would add the merge to a loss at the end of
cleaning, which is about as bad a moment.

I considered remembering the paths in place of a checkpoint, which costs no bytes. But the lost ends of a later pass are
known only after the layout before it, so all three layouts would still be repeated. I did not build it. What is left to
gain is the index, which a new team builds whole for the few batches that it has to place.

## At 500 Mb

After a loss at the end of cleaning, all reads were cut again for a sixteenth of the shards. Since `d484b29`, the first scatter notes which of
32 classes of shards each read touches, in about four bytes that the pool may drop. A read has few super-k-mers at a large k, so only
a part of the reads is cut again. Since `f546d2e`, a scatter of a few shards runs no trial, and a team that remembers less than half of the
first pass of extension recruits once for all ends.

These runs are of `plant` at `d6e08db`, as 16 nodes of two threads on a quiet machine of 32 cores. A node gets SIGKILL and loses its folder.
Each ratio is against the undisturbed run of its round, and all runs gave the same contigs.

| | Seconds | Ratio |
|---|---|---|
| Undisturbed | 19.2, 18.8, 18.9 | |
| Lost at 90% of cleaning | 22.7, 22.9, 22.1 | **1.18, 1.21, 1.17** |
| Lost at 90% of anchoring | 21.6 | 1.15 |
| Lost at 30% of extending | 21.6 | 1.12 |
| Lost at 50% of spelling | 21.0 | 1.11 |

The medians give 1.20, which is the aim, and no better than the 1.17 and 1.19 of `37693bd`, since the undisturbed job has become a fifth
faster too. The late loss in cleaning repeats 3.4 s: 0.2 for restoring copies, 0.6 for the scatter, which took 2.5 the first time, 0.4 for counting, and
2.2 for linking, joining and cleaning. Those three are repeated whole, so they are where to look next.
