# The kept reads of a job that has shrunk take no new host

**Found by.** An independent tester of jobs under Slurm, a model.

**How it showed.** A job began on four hosts, and finished on three. With its file gone and one host new, every number of tasks was refused.

**Cause.** The new host went by the first number, the old ones by the last, and any refusal counted for all.

**Fix.** A task's refusal does not count if one that knows more would resume: one with a later manifest, or one that sees the files.

**Test.** `the_kept_reads_of_a_job_that_has_shrunk_take_a_new_host`.

**Cost.** None.
