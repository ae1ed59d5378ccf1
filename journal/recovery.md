# Restoring a lost node's shards

**Spares are gone, and every job now rescans.** They served only `--unitigs`, and only a loss after counting, which they
cut from 1.36 to 1.19 times the undisturbed run. That is inside the bar of 1.5 either way, and was not worth a second way
to recover. `--without` and the suite `rescan` went with them.

The default assembly also has [checkpoints and a sieve](default-recovery.md).

## The problem

A lost node takes its shards with it. They can always be had again from the saved batches, but that means finding the
minimizers of all the reads once more, however few shards are wanted: for one shard in 16, over half of the cost of
cutting them all (`table-kernels.md`). We built two ways.

- **Rescan** (`--without spares`). The survivors cut their batches again, and send only what belongs to the lost shards.
- **Spares.** When counting ends, each node sends each shard's tally and fragments to a partner, which takes over at once.
  A shard that has no spare yet is rescanned.

A third way, in which senders keep their runs, would double the largest use of memory, and was not built.

## Measurements

`bench/speed loss rescan`, on the machine of `speed.md`: 16 nodes of 2 threads, the yardstick's `wheat` on a fresh seed,
every answer checked. A node that dies gets SIGKILL and loses its folder. Seconds, the median of three runs and the worst.

| 100 Mb | Spares | Ratio | Rescan | Ratio |
|---|---|---|---|---|
| Undisturbed | 2.35 (2.39) | | 2.36 (2.40) | |
| Dies at 80% of counting | 2.79 (2.82) | 1.18 | 2.73 (2.78) | 1.16 |
| Dies as linking begins | 2.49 (2.51) | 1.06 | 2.80 (2.82) | 1.19 |
| Dies at 60% of publishing | 2.80 (2.81) | 1.19 | 3.21 (3.24) | 1.36 |
| **Undisturbed plus the worst loss** | **5.15** | | **5.57** | |

**Spares are the default.** Sending them adds 0.04 s to counting, which does not show in the whole. Without them the
worst moment is the very end, when the rescan and the graph phases are both redone; with them a loss costs one or the
other. Rescanning stays, since it serves every loss before counting ends, and any that takes a spare as well.

| 500 Mb, with spares | Seconds | Ratio | Bar |
|---|---|---|---|
| Undisturbed | 10.45 (10.52) | | |
| A node dies at 90% of counting | 12.13 (12.34) | 1.16 | 1.5 |
| The leader dies at 80% of publishing | 11.91 (12.37) | 1.14 | 1.5 |
| The leader is stopped at 90% of counting | 13.21 (13.29) | 1.26 | 1.5, and 5 s |

The last row used hardly more CPU time than an undisturbed run, so its stop may have come just after the spares had gone.
In single runs at 100 Mb that did need the rescan, silence cost 2.2 s more than death, and the leader's silence 2.9 s more.
In the same sweep a death late in ingest cost nothing that could be seen, and one late in scattering 1.14.

## Limits

- Spares are sent only for `--unitigs` (at first only with a given `--min-count`). A job that cleans or serves lookups needs the shard's
  counts too, which are far larger, so it rescans. Lookups in a lost node's shards waited 2.2 s for that, on 8 cores.
- On one machine, the survivors inherit the lost node's cores. On separate hosts what remains of the job is slower by one
  part in fifteen as well.
