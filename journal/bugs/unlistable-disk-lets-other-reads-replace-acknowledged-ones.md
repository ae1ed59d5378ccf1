# A disk that could not be listed let other reads replace acknowledged ones

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A job with an open stream was resumed on two blank hosts and a failing disk. A new job began, and assembled other reads.

**Cause.** Such a folder was awaited only if another had a trace of the job.

**Fix.** It is awaited in any case, unless `--gone` names its node.

**Test.** `a_folder_that_cannot_be_listed_is_awaited_though_no_other_has_a_trace_of_the_job` fails without the fix.

**Cost.** A new job of `--peers` with a stream looks the same, so one such disk now keeps it from beginning. Disks that are only full or read-only do
not.
