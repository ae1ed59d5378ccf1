# A cleaner in OUT let a requeued job take other reads

**Found by.** An independent tester of operations, a model.

**How it showed.** A cleaner deleted the oldest files in `OUT/state`. The nodes restored theirs, but after a requeue the job started afresh beside its whole folders, and a closed stream took other reads.

**Cause.** A job of `srun` without its `hosts` folder counted as abandoned.

**Fix.** It does not if most of its nodes' folders are in that OUT, and it has not published there. To write the folder again while the job runs would let a task that wakes revive a finished job.

**Test.** `a_job_resumes_from_its_folders_in_out_though_a_cleaner_has_deleted_its_list_of_hosts`.

**Cost.** None.

**Limits.** With a `--state-dir` elsewhere, the cleaner's work looks like the user's removal of `OUT/state`. The old reads then stay, and the log says how to resume them.
