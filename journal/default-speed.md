# The speed of the default assembly

**The three rounds that are timed here are gone,** except for single reads: the default now [uses the pairs](pairs.md). The ribbons remain, as runs of k-mers.

## The problem

Three rounds with cleaning took three and a half times as long as unitigs at k=31, which had had all the tuning.
[default-assembly.md](default-assembly.md) had cut their memory, and little of their time.

All figures are for 100 Mb at 40x on 8 nodes of 4 threads, on an idle machine of 32 AMD EPYC cores (AVX2, 512 KiB of
level-2 cache each), unless they say otherwise. Each comparison had fresh seeds. I split a profile by the phases in
`run.json`, and then into bins of 20 ms to see how many cores were busy. The build in this first table already chose
a k-mer's strand by its last word, as described further down.

| `wheat`, CPU seconds at k = 63, 113 and 127 | | | | All |
|---|---|---|---|---|
| Putting k-mers into a partition's table | 15.0 | 19.0 | 13.2 | 47 |
| Merging equal records, and sifting the table | 5.7 | 4.8 | 3.9 | 14 |
| Compacting | 2.7 | 5.8 | 5.5 | 14 |
| Finding runs, in the scatter | 4.1 | 4.5 | 4.6 | 13 |
| Rescue: indexing, asking and locating | 2.3 | 6.0 | 3.6 | 12 |

I had expected cleaning to be the bottleneck. It is a fifth of the wall time, but a quarter of all CPU time was in one
loop. With long k-mers, most records begin or end with their read, so merging equal ones leaves nearly all: 855 million
k-mers of 32 bytes were rolled, hashed and compared at k=113, to find 258 million distinct ones.

## What was kept

- **Ribbons** (`table/src/ribbons.rs`). Records that are not equal still overlap. The table holds no k-mers, only where in
  the records each was first seen. Once one is found, a word's comparison tells how many more follow, and they are counted
  together in an array of differences. A record takes 1.6 such finds. That loop went from 47 to 31 CPU seconds, while
  sifting, which now has to spell the solid k-mers, grew by about 3. K-mers of one word are counted as before.
- **Cheaper steps for rescue.** Each step located its junction with a scalar loop over 100 m-mers, and tested the tags
  of 16 buckets one by one. Now it takes 16 m-mers and 8 tags at a time.
- **A crowded anchor is scanned once, not eight times.** A walk asks for each of its eight junctions in turn, and each had
  its own scan. The first now leaves the anchor's distinct surroundings. At k=63 that went from 1.7 to 0.6 CPU seconds.
- **The first shards of a later round are compacted at once.** They are the heaviest, and were sealed before the threshold
  could be guessed, so every round ended with a wait for them. They keep their solid k-mers too, so a wrong guess wastes
  only their compaction. In three runs each, counting at k=113 went from 1.05 to 0.99 s, and at k=127 from 0.98 to 0.93.

## Measurements

Four runs of each build in turn, with equal contigs. Medians and ranges.

| | Wall s, before | After | CPU s | Sum of peaks, GB |
|---|---|---|---|---|
| `wheat` | 7.54 (7.47 to 8.08) | 6.44 (6.31 to 7.27) | 184 to 157 | 5.3 to 5.0 |
| `noisy` | 10.63 (10.38 to 11.48) | 9.58 (9.53 to 9.95) | 271 to 242 | 7.1 to 6.3 |
| `wheat`, unitigs at k=31, which should not change | 2.11 (2.06 to 2.27) | 2.17 (2.08 to 2.38) | 53 to 55 | 5.5 to 5.4 |

| `wheat`, seconds before and after | Scatter | Count | Link and join | Clean |
|---|---|---|---|---|
| k=63 | 0.58, 0.60 | 1.04, 0.86 | 0.14, 0.14 | 0.42, 0.36 |
| k=113 | 0.45, 0.46 | 1.37, 0.95 | 0.17, 0.19 | 0.73, 0.57 |
| k=127 | 0.43, 0.44 | 1.17, 0.91 | 0.18, 0.16 | 0.44, 0.38 |

The contigs equal the reference's on `wheat` at 20 and 100 Mb, `skew` at 100 Mb and `noisy` at 20 Mb, and on `wheat` with
`--memory 128MiB` or with a node killed in the second or the third round.

## What did not help

I nearly dropped the ribbons. On one thread of a busy Xeon with 2 MiB of level-2 cache, their first version counted no
faster than the table of k-mers (11.3, 12.2 and 10.0 s against 11.8, 14.3 and 10.3, with runs differing by as much), and
lost to that table once it chose the strand by the last word alone (11.7, 12.2 and 8.8). They trade instructions for
mispredicted branches and a smaller table, and that paid only in the whole job on the EPYC. **On a processor with a large
cache, expect little from them.**

These were switches in scratch builds, which were not kept.

| Tried | Runs | Counting, s, over all rounds | Against | Wall s | Against |
|---|---|---|---|---|---|
| The table of k-mers with that choice of strand, against the first ribbons | 3 and 2 | 3.36 | 3.03 | 7.36 | 7.02 |
| On that table, minimizers of 14 bases instead of 11 | 1 | 3.31 | 3.36 | 7.61 | 7.36 |
| Twice the shards | 1 | 3.27 | 3.36 | 7.42 | 7.36 |
| Both, with four times the shards | 1 | 3.24 | 3.36 | 7.79 | 7.36 |
| Ribbons with 2 slots a k-mer instead of 3 | 2 | 2.87 | 2.86 | 6.73 | 6.60 |
| With 5 | 3 | 3.03 | 2.86 | 6.79 | 6.60 |
| Asking the cache for the next record's first slot | 3 | 2.96 | 2.86 | 6.83 | 6.60 |

Compiling compaction for AVX2 saved 13% of it on one thread, under 1% of the job, and was not done. Nor are single
partitions what cleaning waits for: the slowest of each hop added up to 20 to 64 ms a round.

## What is left

- **A quarter of the cores' time is idle**, in many small pieces: the last shards of each count, the late hops of rescue,
  the last rounds of gluing, and saving the contigs. None takes much over 0.1 s.
- The five sorts that no later step needs are still there. In the bins, each looks like 20 to 40 ms.
- The last two rounds could share one scatter, if records were seven bases longer at each end. That would save up to
  0.45 s, but two tables would then have to be recovered together. It was not built.
- Compaction hashes both junctions of every solid k-mer, though a ribbon knows that neighbours share one.
