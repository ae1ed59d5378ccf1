# A serving job that has lost most of its disks can refuse its own result (open)

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9104406, a job of files with `--serve` had four nodes. One disk was damaged, one wiped and one failing, and the fourth node published alone. All were then restarted, and that one came last.
It exited with 1, saying that its OUT holds a finished assembly. Nothing was lost, and `--force` would make the same contigs again.

**Cause.** This is from the log and by reading. The other three were most of the job, and seem to have drawn a new one just before the fourth came. A result of another job is never replaced unasked.

**What was tried.** Nothing yet.

**Test.** `a_serving_job_that_has_lost_most_of_its_disks_is_expected_to_refuse_its_own_result` runs the seed, and expects this failure.
