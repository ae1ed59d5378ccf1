# A stream job of `srun` does not always resume (open)

**Found by.** An independent tester of Slurm, a model.

**How it showed.** The example script's retry or requeue of a job without `--job-name` is refused once a stream is closed. A resume is also refused after a cleaner has deleted the job's empty marks.

**Cause.** Only a name vouches for the reads of a closed stream. Both refusals guard saved reads.

**What was tried.** Nothing in the product. To let the run id vouch would loosen that guard, so the script's comment asks for a name.

**Test.** None.
