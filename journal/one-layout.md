# Laying the anchors out once

## The problem

The stage of pairs laid all anchors out after every pass of extending, only to learn which ends were still open. That took most of its
[steps](steps-of-the-pairs.md). With little memory, each layout also read the lists of every end from disk, decoded them and wrote them back.

## What changed

- The later passes go by the first connections, and the anchors are joined once, at the end. The history of the layouts is gone.
- The lists of the ends are flat arrays, which spill without being encoded.
- The recruits are sorted by an index, so they are read from disk once.
- Only the first pass and the last are saved. A node that is lost between them costs the later passes again.
- The count of open ends travels with the first step of the walks, and the inserts take two steps instead of three.

## Figures

They compare `4fe0b35b` with `6219e351`, which also has [the routes](routes.md), and cover everything from the index to the joins.
CPU times are samples of `perf` in the `fast` profile, from runs side by side on a busy host. Such runs differ by a tenth, and each is listed.

| `plant` | Figure | Before | After |
|---|---|---|---|
| 0.5%, 30 Mb at 40x, 8 nodes | Steps | 89 | 51 |
| | Bytes sent for each base | 0.35 | 0.39 |
| The same, `-k 83`, 3 nodes | CPU seconds | 6.3, 7.0 | 7.0, 7.2 |
| Inbred, 20 Mb at 13x, 8 nodes | Steps | 59 | 44 |
| Inbred, 60 Mb at 13x, `-k 59 --memory 500M` | CPU seconds | 9.6 | 8.0 |
| | MB spilled by the whole job | 1,032 | 837 |
| The same in `300M` | CPU seconds | 13.4, 14.4 | 8.3, 8.7 |
| | MB spilled by the whole job | 2,360 | 1,390 |

The aims were 50 steps, 0.3 bytes a base and half the CPU time. The last two are missed: at 40x the stage costs no less than before, and sends more.
Its profile is flat. The largest part, the consensus, takes about a tenth of the time. The index and the recruits send five sixths of the bytes.

## Tried and dropped

- An index of a fifth of the density, and asking for both k-mers of a read at once.
- Recruiting from a shorter stretch behind each end. That shortens the contigs of 75-base reads.

## Not tried

- Folding the reductions of the index and of the memo into their exchanges.
- Running the walks and the hops of the routes as one conversation, without a collective step for each.
