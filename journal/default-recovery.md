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
