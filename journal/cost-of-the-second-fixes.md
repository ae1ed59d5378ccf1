# What the fixes since `4d8eec97` cost

[Each bug's entry](bugs/README.md) has its own cost, and [the changelog](../CHANGELOG.md) has what users must do. [Ending in doubt](ending-in-doubt.md) has the cost in the length of contigs.

## Time

Release builds of `4d8eec97` and `b2dda366` ran in turn, three times each, on an idle machine of 32 AMD EPYC cores. The reads are those of
`thresh simulate --profile plant --genome-size 60M --seed 270109 --files 6 --gzip --long-reads hifi`. Each cell has the median and the range in seconds. There was no warm-up, and the first run of each build was mostly its worst.

| Job | `4d8eec97` | `b2dda366` |
|---|---|---|
| The default assembly | 3.18 (3.10 to 3.67) | 3.22 (3.12 to 3.34) |
| With `--long-reads` | 4.23 (4.19 to 4.53) | 4.05 (4.04 to 4.25) |
| `count -k 31` | 1.95 (1.88 to 2.71) | 2.06 (1.97 to 2.90) |
| `--unitigs -k 31` | 2.05 (2.02 to 2.52) | 2.09 (2.05 to 2.64) |
| One lane as a stream, on three nodes | 3.18 (3.15 to 3.24) | 3.14 (3.13 to 3.20) |
| `dump --seqs` of 2 kb | 0.018 (0.018 to 0.019) | **0.121** (0.119 to 0.127) |

`count` was 5% to 7% slower in each of the three turns. It now reads mates as pairs, which is the likely cause. `dump --seqs` now verifies the whole table, so its time grows with that.

In every run, the default contigs equalled those of the same build on one node, and a genome of 3 Mb with long reads equalled the reference's. The table, the unitigs and the stream's spectrum had the same checksums in both builds.

**Not timed:** any job with a loss, BAM and CRAM, and a stream under `srun`, whose batches now go to the shared filesystem. The last may cost the most.

## Availability

| Promise | What is now less |
|---|---|
| P19 | One state folder that cannot be listed keeps a new stream job of `--peers` from starting |
| P31 | Kept reads that cannot be read again outlast a success |
| P45 | A resumed stream job of `srun` waits the whole pause limit for a task that never comes |
| P46 | To replace most of a team at new addresses takes `--gone` while a stream is open |

## A last look at `21b014e9`

Of ten ordinary samples of a fresh seed, 270111, the same nine hold as with `4d8eec97`. All cover as much of their genomes, and their exact auNG is up to 2% lower.

The two checkers found no breach in 24 and 47 fresh schedules, from seed 910001 on. Seed 910031 of `histories` was cut short and has no verdict. It was paused for want of `--gone`, by the new rule of P46, which that checker does not know yet.

## Time, up to `2f8e72f4`

The method is the same, with `--seed 270212`. The stream under `srun` ran as three tasks on that one machine, so it shows the cost of the backups, and not that of a file server.

| Job | `4d8eec97` | `2f8e72f4` |
|---|---|---|
| The default assembly | 3.26 (3.12 to 4.21) | 3.32 (3.25 to 3.33) |
| With `--long-reads` | 4.05 (4.03 to 4.40) | 4.35 (4.24 to 4.38) |
| A pair of files and a file of single reads | 2.65 (2.51 to 2.69) | 2.66 (2.58 to 2.75) |
| `count` | 2.00 (1.90 to 2.74) | 2.04 (2.03 to 2.16) |
| `count` of one file through a pipe | 6.13 (6.12 to 6.24) | 6.15 (6.12 to 6.21) |
| `matrix` of two tables | 0.56 (0.49 to 0.58) | 0.54 (0.51 to 0.59) |
| One lane as a stream, on three nodes | 2.96 (2.90 to 3.22) | 2.99 (2.86 to 3.09) |
| The same under `srun` | 4.20 (4.07 to 4.20) | 4.42 (4.32 to 4.57) |

Only the last lies outside the earlier range, at 5% more. In every run, the default contigs equalled those of one node, and both streams gave the same contigs. The tables, the matrix and the stream's spectrum had the same checksums in both builds.
Losses, BAM and CRAM are still not timed.

Availability has fallen further. An open stream waits for the only host of its second rack (P19), and most hosts under new names need `--gone` after a crash or Ctrl-C (P23, P46). `check` refuses results on a mount that others can write to (P30).

## Time, up to `f7d5774e`

The method is the same, with `--seed 270412` and one run of each build to warm up. The BAM and the CRAM hold one lane, unaligned. For the loss, four peers ran on that one machine, and one was killed after 2 s.

| Job | `4d8eec97` | `f7d5774e` |
|---|---|---|
| The default assembly | 3.01 (2.94 to 3.11) | **3.25** (3.11 to 3.31) |
| With `--long-reads` | 3.94 (3.83 to 4.05) | **4.14** (4.02 to 4.17) |
| `count` | 1.89 (1.82 to 1.92) | **2.08** (2.02 to 2.17) |
| `count` of a BAM | 1.10 (1.02 to 1.13) | 1.07 (1.07 to 1.12) |
| `count` of a CRAM | 1.73 (1.72 to 1.76) | 1.76 (1.75 to 1.78) |
| `count` of one file through a pipe | 5.89 (5.81 to 6.03) | 5.81 (5.80 to 5.97) |
| `matrix` of two tables | 0.52 (0.50 to 0.59) | 0.54 (0.54 to 0.56) |
| `evaluate` | 2.38 (2.35 to 2.39) | **2.49** (2.36 to 2.58) |
| One lane as a stream, on three nodes | 2.77 (2.70 to 2.82) | 2.75 (2.74 to 2.87) |
| Four peers, of which one is lost | 3.60 (3.50 to 3.91) | **3.95** (3.95 to 3.98) |

The five medians in bold lie outside the earlier range, at 5% to 10% more. The whole series took 3% longer, and 4% more processor time.
Those five are the jobs with several lanes, so the likely cause is the comparison of inputs that may share reads. It was not timed by itself. Parity does not show in the stream.
At `c25938b5`, before both, with `--seed 270312` and no warm-up, the default assembly took 3.26 s for 3.13, and `count` 2.02 for 1.93.

In every run, the default contigs equalled those of one node and those of the job with a loss, and the stream's equalled those of its files. The tables and the matrix had the same checksums in both builds.
No file server, and no job on separate hosts, was timed.

Since `2f8e72f4`, Ctrl-C needs no `--gone`, and `check` passes signed results on an open mount. But a job with an open stream needs `--gone` in more cases of several replaced hosts (P46).
Inputs that share reads need `--allow-overlaps`, and a table that may be of an assembly or of reads needs `matrix --min-count`. Saved batches take 0.8% more disk.

## Time, up to `5ec7d61d`

The method is the last one, with `--seed 270512`.

| Job | `4d8eec97` | `5ec7d61d` |
|---|---|---|
| The default assembly | 2.99 (2.99 to 3.01) | **3.10** (3.03 to 3.16) |
| With `--long-reads` | 3.85 (3.80 to 3.95) | **4.05** (3.79 to 4.13) |
| `count` | 1.88 (1.85 to 1.91) | **2.01** (1.97 to 2.07) |
| `count` of a BAM | 1.05 (1.04 to 1.09) | **1.12** (1.05 to 1.12) |
| `count` of a CRAM | 1.77 (1.65 to 1.80) | 1.74 (1.74 to 1.79) |
| `count` of one file through a pipe | 5.86 (5.81 to 5.95) | 5.89 (5.85 to 6.02) |
| `matrix` of two tables | 0.53 (0.48 to 0.58) | **0.59** (0.53 to 0.61) |
| `evaluate` | 2.33 (2.27 to 2.39) | **2.52** (2.47 to 2.53) |
| One lane as a stream, on three nodes | 2.64 (2.55 to 2.74) | 2.66 (2.60 to 2.71) |
| Four peers, of which one is lost | 3.54 (3.50 to 3.82) | **3.96** (3.93 to 3.99) |

The medians in bold lie outside the earlier range, at 4% to 12% more. The whole series took 2% longer, and 5% more processor time. That is about what `f7d5774e` cost, so the fixes since then do not show.
The same answers were compared as before, and all agreed.

The spare of the first of two peers now needs `--gone` while a stream is open (P46). A whole copy of an input needs `--allow-overlaps`.
