# A serving job of files failed when it was requeued onto other hosts

**Found by.** An independent tester under a real Slurm, a model.

**How it showed.** Every task exited with 1, and "holds a finished assembly".

**Cause.** No task had a manifest, so a new job began. It had another id, and took the result for another job's.

**Fix.** A new job with `--serve` and no stream may replace a result that is still marked as being served, if `thresh check` accepts that for its command.

**Test.** `a_job_of_files_serves_again_on_wholly_other_hosts`.

**Cost.** Each task reads that result through first.
