# The example script requeued the task of an array that had submitted it

**Found by.** A tester of [the fix for arrays](watcher-requeues-a-whole-job-array.md), which had caused it.

**How it showed.** With no fault, a pipeline's task that ran `sbatch examples/thresh.sbatch` was killed and requeued within seconds. The job itself was not watched.

**Cause.** A job inherits `SLURM_ARRAY_JOB_ID` from the task that submits it, and the watchers took that for their own job's.

**Fix.** The task's index is added only if the job's id is the array's, which is the one case in which the id is ambiguous.

**Test.** `a_requeued_job_serves_again_and_leaves_alone_the_array_that_has_submitted_it`, in `jobs_under_slurm`. Without the fix the watchers are given the array's id.

**Independent check.** The original case passed. In an array of two, each task in turn lost the host of its script, and only that task was
requeued, including the one with the array's own id.
