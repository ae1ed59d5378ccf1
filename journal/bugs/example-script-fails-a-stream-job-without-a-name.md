# The shipped Slurm script ended FAILED after a job with a stream had succeeded

**Found by.** An independent check of an earlier fix.

**How it showed.** `jobs_under_slurm` failed with `killed did not complete`.

**Cause.** Since the fix of [another bug](check-passes-an-earlier-sample-in-one-slurm-job.md), only a `--job-name` let the script's
`thresh check` vouch for a stream or for a file that is gone.

**Fix.** `--run-id` vouches as a name does, and the script sets it to the Slurm job's number. A name made of that number would
not do, since the next submission would be another job, and would not resume this one. Nor would a constant name, under which a
closed stream is taken for the next sample's.

**Test.** `jobs_under_slurm`, whose jobs have no names again, and `the_id_of_a_run_vouches_for_a_pipe_and_is_no_part_of_the_job`.
Without the fix the check fails.

**Cost.** One more option. A copy of the old script needs the new line, or a `--job-name`.

**Independent check.** With a local job and a pipe, `check` passed for a second id that had resumed the job, also under
`--serve`. It failed for an id whose command had been refused, and after a forced failure with the same id. It passes if
a second sample with the same id is refused for want of `--force`, so each sample does need its own, as the script says.
Slurm was not run.
