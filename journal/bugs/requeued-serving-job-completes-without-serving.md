# A serving job that the example script had requeued completed, and never served again

**Found by.** A tester of the operator's tools.

**How it showed.** A job with `--serve` had published, and then lost the host of its script. Its second run exited with 0 at once. No lookup was answered, and the state stayed.

**Cause.** The script took a result that passes `thresh check` for the end of the job.

**Fix.** The job is over only once the mark `.serving-*` has gone too. That also holds for the script's own exit code.

**Test.** `a_requeued_job_serves_again_and_leaves_alone_the_array_that_has_submitted_it`, in `jobs_under_slurm`. Without the fix no task starts again.

**Independent check.** The original case passed under a real Slurm. But the script now fails a sound job whose OUT has the hidden mark of an
earlier, cancelled serving job, which was reported.
