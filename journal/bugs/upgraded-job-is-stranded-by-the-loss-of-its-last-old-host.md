# An upgraded job of `srun` was stranded by the loss of its last old host

**Found by.** An independent tester of the operator's tools, a model. It came of the fix that refuses hosts which a job has left behind.

**How it showed.** A stream job of `4d8eec97` went on with one old host, and a new one that saved in OUT. Once the old host was lost, every step was refused for having only older folders.

**Cause.** A task that saves in OUT did not note itself as a member, so in a mixed team its folder never counted as up to date.

**Fix.** It does so unless all tasks save there.

**Test.** `a_job_of_srun_outlives_the_hosts_that_the_release_has_run_it_on`.

**Cost.** None.
