# A late task doomed the resuming of a job with a stream

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** A task that was 25 s late was turned away, and the others waited for it until they failed.

**Cause.** The list was closed after 20 s for every kind of job, though a resumed job with a stream has no place for a late task.

**Fix.** If there is a job to resume, and the command has a stream or misses a file, the tasks wait the whole pause limit for the last.

**Test.** `a_job_with_a_stream_is_not_resumed_without_a_task_that_comes_within_the_pause_limit`.

**Cost.** If that task never comes, such a job goes on or fails 100 s later, at the default limit.
