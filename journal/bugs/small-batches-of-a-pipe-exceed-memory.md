# A pipe in small batches exceeded `--memory` without bound

**Found by.** A tester of [an earlier fix](memory-exceeded-with-large-batches.md).

**How it showed.** 420 MB through a pipe at `--batch-size 4K` took 114M of 62M, with exit 0.

**Cause.** The lists of a stream's batches were set aside only once all were in, and only up to half of the pool.

**Fix.** Each member counts the batches as they are bound, and ends the job once their lists would pass that half. The saved reads stay,
and the same command with more memory goes on.

**Test.** `a_pipe_of_too_many_batches_is_refused_and_goes_on_with_more_memory`. Without the fix the first job is not refused.

**Cost.** This refusal cannot come at the start, or name a figure that will do, since nothing tells how long a stream will be.

**Independent check.** The first case passes. A job of two nodes was refused in the middle of its second stream, kept the closed first one,
and gave the reference's contigs with more memory. The client did not hear the reason, and waited for its timeout.

**What is left.** That a job which has started can still end for lack of memory is [an open bug](started-job-with-a-pipe-stops-for-memory.md).
