# The example script failed a forced job that had a run id of the user's

**Found by.** An independent tester of operations, a model.

**How it showed.** With `--force --run-id X` the job succeeded, and Slurm called it failed. A job that had been stopped was run again.

**Cause.** The script looked in OUT for its own run id, which the option overrides.

**Fix.** The receipt, the note of a stop and the record name the Slurm job, and the script goes by that.

**Test.** `the_example_takes_a_run_id_of_the_users`.

**Cost.** The receipt has the field `slurm_job`, which earlier releases ignore.
