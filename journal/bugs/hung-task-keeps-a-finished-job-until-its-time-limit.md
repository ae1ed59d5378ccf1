# One hung task kept a finished job until its time limit

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** The other tasks succeeded in seconds. The allocation then idled, and ended as `TIMEOUT`.

**Cause.** `srun --wait=0` waits for every task, and the script looked at the job only afterwards.

**Fix.** Once the job is over, the script gives the remaining tasks the pause limit, and then ends the step. [The decision](../end-of-a-step.md) says how it knows.

**Test.** `the_example_ends_a_task_that_hangs_once_the_job_is_over` and `the_example_tries_again_if_the_job_has_failed_beside_a_task_that_hangs`.

**Cost.** The script lists `OUT/state` every 2 s. A task that needs longer than the pause limit to delete its files leaves the rest of them.
