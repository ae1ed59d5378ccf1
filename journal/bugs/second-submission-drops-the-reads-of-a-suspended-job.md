# A second submission dropped the reads of a suspended job

**Found by.** An independent tester of operations, a model.

**How it showed.** Slurm suspended a stream job, and the same command was submitted again. It started afresh, and the closed stream took other reads.

**Cause.** It came with [the spare folders](frozen-task-keeps-a-stream-job-from-resuming.md). Every task found its folder locked and took an empty one, which passed for the disk that the job had had.

**Fix.** A step is refused while most of the job's folders are in use. A spare folder counts as another disk, so it never shows that the reads are gone.

**Test.** `a_job_that_is_suspended_keeps_its_reads_from_a_second_submission`. Without the fix, the second step waited for reads.

**Cost.** A job most of whose tasks are frozen resumes only once they have ended.
