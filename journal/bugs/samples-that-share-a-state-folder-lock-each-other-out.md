# Samples that shared a `--state-dir` under `srun` locked each other out

**Found by.** An independent tester under a real Slurm, a model, as a lead without a script.

**How it showed.** In 3 of 5 pairs of jobs that ran at the same time, one failed or lost tasks.

**Cause.** A node's lock was named only by its number, and covered its folders in all jobs.

**Fix.** A task locks its node's folder in its own job, and whoever deletes or moves a folder takes that lock. A folder that another job deletes while it is being read counts as gone.

**Test.** `samples_that_run_at_the_same_time_may_share_a_state_folder`. The folder that goes while it is read has no test.

**Cost.** None.
