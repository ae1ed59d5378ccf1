# Joined files of `zstd --long` still exceeded `--memory`

**Found by.** A tester of [an earlier fix](reads-in-zstd-long-exceed-memory.md).

**How it showed.** `cat small.fq.zst large.fq.zst` took 151M of the 55M that were accepted, and exited with 0.

**Cause.** Only the window of the first frame was counted, and the decoder took up to 128 MiB whatever had been counted.

**Fix.** The decoder of a file of reads takes a longer window than the first frame's only if that fits into the memory that reading leaves
free, as that of a pipe does. Finding all frames beforehand would take a read for each block. An assembly is small enough for that, so
the longest window of all its frames is counted.

**Test.** `a_long_window_in_a_later_frame_of_zstd_is_counted_for_an_assembly_and_for_reads`.

**Cost.** In little memory, such a file of reads is refused once its long window is reached. A long window
is counted as the next power of two, since a decoder can be held to no other bound.

**Independent check.** A long window in a later frame was refused in 70M and gave the right contigs in 1G. A long window in the first frame
was counted at the start, also behind a skippable frame.

## Refused at the start

That refusal ended a job whose `--memory` had been accepted. A node that lacks room for the longest window now [finds all parts](../../crates/reads/src/joined.rs) of its files of zstd and xz first, and counts their windows in its least memory.
The test above, which had asserted the late refusal, runs the job in that memory.

| Other option | Why not |
|---|---|
| Always look for the parts | It takes a read for each block of zstd, on every node |
| Always count 128 MiB for each file | It would refuse jobs that succeed today |

**Cost.** With under about 600 MB for each thread, a job of large zstd files starts up to 2 s later. `plan` still goes by the first part.

## A search that outlasted the pause limit

**Found by.** An independent tester of that fix, a model.

**How it showed.** A peer with eight plain files of zstd on a slow mount walked all of their blocks before it joined, and the others exited with 75.

**Fix.** The search ends after 2 s. A long window that it has not reached is refused in mid-job, as [an open bug](started-job-with-a-pipe-stops-for-memory.md).

**Test.** `the_search_for_later_windows_does_not_hold_a_job_up_on_a_slow_disk`.
