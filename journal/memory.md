# Memory as a promise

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
  decides at its start unless it has sixteen times its floor, and a sixteenth of the budget is never filled.
- **Purging at once** took 2.7 million page faults on 8 nodes, and a delay of 10 ms 1.6 million, for 18 MiB more. It is 3 ms.

## What is still only a model

A giant partition's solid k-mers and their compaction are not leased, nor is a batch larger than the default. A node that
does exceed its limit says so in the log.
