# Where 32 cores are idle

**The goal of 0.45 of the time of `4f0f696` is still missed: `plant` is at 0.47 for 100 Mb, and 0.46 for 500 Mb.** It was at [0.50 and 0.49](flat-profile.md) on a like machine,
but runs vary by more than these changes gain, which is an estimated 1 to 3% together. None alters the output.

Release builds on 32 quiet cores of an AMD EPYC with AVX2, from two gzip files of a fresh seed, with all files in memory, three times each in turn:

| | `4f0f696`, s | Now, s | Medians | Worst over best |
|---|---|---|---|---|
| 100 Mb | 9.32, 9.33, 8.99 | 4.65, 4.28, 4.34 | 0.466 | 0.52 |
| 500 Mb | 41.9, 40.2, 37.9 | 19.4, 17.9, 18.3 | 0.456 | 0.51 |

## The gaps

With no core idle, a step would take its CPU time over 32. By that bound 100 Mb would have taken 3.8 s, and it took 4.8. One traced run gave these milliseconds:

| Steps | Wall | CPU over 32 |
|---|---|---|
| Ingest's 18 supersteps | 977 | 740 |
| Starting and ending the processes, and deleting the state | 150 | |
| Placing's look-ups | 425 | 354 |
| Counting | 578 | 524 |
| Rounds of gluing | 128 | 82 |
| Measuring for the report | 65 | 21 |
| Publishing's barriers, at which one node reads the results back | 37 | 4 |

The CPU time is as flat as before. With AVX2 the counting kernels have 10% of it, inflating 6%, the votes of extension 4% and the minimizers 3%.

## What was kept

| Change | What it gains by itself |
|---|---|
| Slices double after two supersteps, if a thread has over 200 MB of text to read | At 500 Mb, ingest took 4.16, 3.88 and 3.77 s for 4.34, 4.12 and 4.10. That is 1.3% of the job, which its whole time cannot show (18.3 s for 18.2). At 100 Mb the median of six was 0.88 s for 0.90 |
| All local jobs of several nodes run under `SCHED_BATCH`, so that a thread which is woken does not take its waker's core | At 100 Mb the system's time fell from 17.7 s to 16.2, and on another machine from 15.3 to 14.2. The wall time fell from 5.14 s to 4.85 on the first, where these runs came last in each turn, and not at all on the second |
| The search for minimizers without AVX-512 takes whole columns at once | At k=83 one loop has 6 turns for 51. It had 0.6% of the job's samples |
| The contigs are measured on all threads, the sample's centres are counted in a hash table, and the threads that delete a folder take one file at a time | Nothing that could be measured |

The last two rows were timed only together: 5.34, 5.14 and 5.02 s against 5.20, 4.98 and 5.05, on a noisy host. They stay because they do less work or spread it, not for a measured gain.
That one thread used to delete all the large files was a guess from the code: the end of the job did not get shorter.

Slices begin as short as before, so that a team which is interrupted again and again loses no more than it did.

## What was not

Medians of three at 100 Mb, against the 5.14 s above. They ran in the order of the table, and later runs tended to be faster.

| Tried | s | Why not |
|---|---|---|
| `codegen-units = 1` | 5.11 | It saves 1% of the user time, and the build takes far longer. With `-x86-cmov-converter=false` too it saved 1 to 4% on a busy machine |
| Slices of 6 MB for 13, to stay in the cache | 5.48 | A wrong guess. Ingest took 0.37 s longer for about 21 more supersteps, which showed that each costs 17 ms, and led to the longer slices |
| Each node pinned to four cores | 4.89 | It would do harm on a machine that is shared |
| Two threads for four in each Tokio runtime | 5.01 | Within the noise |
| Touching no memory ahead | 5.01 | Likewise |
| mimalloc never returns pages | 4.90 | `--memory` depends on that, and the system's time did not fall |

In single runs against 4.75 and 4.87 s, 48 and 64 threads took 4.84 and 4.90, and four, three and one nodes 4.95, 5.55 and 4.74. So the barriers between nodes are not the main loss: one node leaves as many cores idle.

## Tables and matrices, measured again

Neither was changed for this. On 32 quiet cores, `bench/run count --megabases 500` took 187, 143 and 138 CPU seconds, and KMC 378, 357 and 347 for the same counts.
**That is 40%, or 49% in the first run, and the goal of a third is still missed.**

One run of `bench/run matrix` at k=31 took 167, 54, 23.7 and 20.3 ns for each input k-mer with 2, 8, 64 and 1,000 samples. So the goal of 25 ns is met from 64 samples on. The two small panels take under
0.3 s in all. The panels with 30% of varying bases and with k=51 were not reached.

## What is left

- Parsing one slice and inflating the next in one task would spare a superstep one of its barriers.
- All nodes of one host could read the results back, for 0.6%.
- Profile-guided optimization is the one untried means that reaches all of a flat profile. It needs a second build in `scripts/release`, and `cargo build` would not have it.
