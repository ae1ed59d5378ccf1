# A stopped local job split, and its success deleted an acknowledged stream

**Found by.** An independent tester of the fix of the time limit, a model.

**How it showed.** A job of one task stopped on n1, closed a stream on n2 and crashed. n3 resumed it from the stop, took other reads for that stream, and stopped. n2 then united both histories, and succeeded with either.

**Cause.** [The copies](../copies-at-the-time-limit.md) of a local job did not know that it had gone on. I had seen that, and had judged it no worse than starting afresh on n3. But a fresh job has another id, and is never united with the first.

**Fix.** Before such a job takes reads, it notes its host and its folder in each copy. Only a whole save takes that away. Any other host is refused meanwhile, and is told which to use, or how to go on from the stop if that is lost.

**Test.** `a_local_job_whose_stream_has_gone_on_since_its_stop_resumes_only_there`.

**Cost.** The record has a new optional field. After a crash, such a job needs its host or the user's word.

**What is left.** A local job that has no copies is known only by its state folder. After a crash, another host begins a job of its own. The first one's reads are kept, and are named when the two meet.
