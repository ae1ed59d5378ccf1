# Speeding up a flat profile

**The goal was 0.45 of the time of `4f0f696` for `plant` at 40x, and it is missed: we reach 0.50 and 0.49.** Before this work the ratios were 0.54 and 0.56. No change here alters the output.

Release builds on 32 quiet cores of an AMD EPYC with AVX2, from two gzip files of a fresh seed, with all files in memory, three times each in turn:

| | `4f0f696`, s | Now, s | Medians | Worst over best | CPU s a Gbase |
|---|---|---|---|---|---|
| 100 Mb | 9.14, 9.46, 8.89 | 4.80, 4.57, 4.45 | 0.50 | 0.54 | 53, now 27 |
| 500 Mb | 40.7, 39.5, 38.9 | 20.5, 19.3, 19.3 | 0.49 | 0.53 | 51, now 25 |

## How the gaps were found

No function had over a tenth of the time, so the profile alone said little. Three things said more.

- **Profiling the code for AVX2.** Most earlier profiles were of AVX-512, but the quiet machine lacks it, as do the slowest hosts of a mixed team. The profiles here are of executables in which it was hidden.
- **Reading the hot loops' instructions.** Loops that were written without branches had two, and a bucket of 16 bytes was stored in three pieces.
- **Each step's wall time less its CPU time,** from `THRESH_LOG=trace`. A quarter of the cores were idle, and a third in ingest.

## The first five changes, on the quiet cores

100 Mb, medians of five runs each in turn. The job went from 5.66 s (5.52 to 5.82) to 4.93 (4.89 to 5.10). They were built together, and are told apart by their phases.

| Change | Phases | Wall s | CPU s |
|---|---|---|---|
| With ample memory the marks of the piles are kept, and not found twice. Their search is spelt out for AVX2 | Pile | 0.48 to 0.32 | 13.3 to 9.1 |
| Batches are saved while the team waits for its slowest slice and for the prefix scan | Ingest | 1.14 to 1.00 | 24.1 to 24.5 |
| The counting kernels, as below | Count | 0.70 to 0.59 | 20.7 to 17.5 |
| Readers of records prefetch. This row has the next change too | Extend | 0.69 to 0.59 | 15.7 to 14.8 |
| Worker threads are kept from one map to the next | Link, join, clean, spell | 1.09 to 0.95 | 21.4 to 20.8 |

The peak memory rose by 2%. A kept thread holds on to some freed memory, so a node whose pool is short starts its threads anew, as before. In 15 jobs between the least memory and 2.4 GB, the peaks were at most 5% higher than before, and all were within `--memory`.

## The counting kernels

Milliseconds for one shard in 32 of 100 Mb. The builds shared one core at the same time, and each row includes those above it.

| | k=83 at 40x, AVX2 | AVX-512 | k=59 at 13x, AVX2 | AVX-512 |
|---|---|---|---|---|
| Before | 336 | 287 | 121 | 108 |
| Junctions are hashed by products of 16 bits, bases are compared with AVX2, a bucket is a vector, and growing prefetches | 286 | 261 | 114 | 104 |
| Masks in place of two choices, and digests eight at a time | 272 | 253 | 107 | 99 |

Comparing with AVX2 gave 0 to 5% by itself. The compiler makes a branch of a conditional move in a loop, even of `select_unpredictable`. Turning that pass off with `-x86-cmov-converter=false`
gave a further 4%. It was not kept, since a build from outside the checkout would lose the flag unnoticed. Its effect on the whole job is unmeasured.

## Smaller changes

CPU milliseconds in the functions concerned, from profiles of two builds that ran side by side on a busy machine. The job of 50 Mb takes 38,000 in user code, and unchanged functions differed by up to a tenth.

| Change | Before | After |
|---|---|---|
| One kernel for the digests of k-mers, which multiplies by halves under AVX2. Alone it takes 1.2 ns for 2.2 | 2,530 | 1,930 |
| Prefetching in the sort of the marks | 245 | 125 |
| No grades are computed for minimizers above k=31 | 1,465 | 1,325 |
| A line of the anchors' index is searched by its tags first | 685 | 590 |
| The sample tests a word's centres at once, and a counter keeps its lists | | Within the noise |

So placing the pairs is only about a tenth cheaper. Its time lies in a dozen loops, none with over a fifth.

## Up to k=32

**These kernels are hardly faster.** `thresh count` of 2.1 Gbases from gzip took 23, 25 and 27 CPU seconds on 8 threads of a busy machine, and KMC took 110 and 111, so no more was spent on them.

| k=31 at 40x, over the time before | | Kept |
|---|---|---|
| Singletons are only counted when the table is drained. At 13x this gains nothing | 0.96 | Yes |
| That, and sorting the records before they are merged | 1.14 | No |
| That, and tables of k-mers of half or a quarter of the size | 0.98, 1.13 | No |
| That, and room for 260,000 records from the start | 0.94 | No: 12 MB a thread |
| That, and collisions retried in a later round without a branch | 1.03 | No |

I had read the third row as the cost of mispredicted collisions. The last row shows that avoiding them costs more than they do.

## A few huge families

`plant` at 40x with five transposon families. CPU seconds for each Gbase, as medians of three runs on the quiet cores:

| | All | Scatter | Count |
|---|---|---|---|
| 50 Mb | 28.8 (28.7 to 31.3) | 3.4 | 4.1 |
| 500 Mb | 28.4 (26.8 to 29.5) | 4.2 | 4.6 |
| 500 Mb with the usual families | 25.3 (25.3 to 27.1) | 3.2 | 3.3 |

The whole does not grow, but only because fixed costs shrink. **The scatter grows by a quarter, and counting by an eighth.** Presumably that is because [more slots are split](counting-in-stretches.md#a-few-huge-families); it was not profiled.

## Guarding the vectors

The search for marks [once lost its vectors](piles.md#what-it-gains-by-itself) in a release build. It now names its instructions, and cannot. For the other kernels, `scripts/check-kernels` compares each phase's share of the CPU time with the usual one,
and `scripts/release` fails if one is half as large again. A release build was at 0.87 to 1.11 of those shares on the quiet machine. It times things, so CI does not run it, and it would miss a kernel that is a small part of its phase.

## What is left

At 500 Mb, CPU seconds for each Gbase are 5.4 in ingest, 3.3 in counting, 3.2 in the scatter, 3.0 in extending, 2.3 in anchoring, 1.8 in the piles and 1.7 in spelling. The system has 3.4 of the 25, and 15% of the cores are idle.

| Not built | Estimated gain | Why not |
|---|---|---|
| Parsing one slice and inflating the next in one task | 2 to 3% | Batches would be saved a superstep later, so each fault would cost more |
| Keeping the batches in memory for their six passes | 2% | It takes a quarter more memory, and fresh pages can cost more than that saves |
| A cheaper hash for checksums | 1% | The search for missing k-mers takes the same hash for their identity |
| Four nodes of eight threads in place of eight of four | None, measured | 3% less CPU time, and the same wall time |
