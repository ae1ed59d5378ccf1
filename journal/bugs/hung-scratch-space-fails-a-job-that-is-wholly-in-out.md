# Hung scratch space failed a stream job that was wholly in OUT

**Found by.** An independent tester of mounts and links, a model. It came of [waiting for the scratch space of an upgraded job](stalled-scratch-space-makes-an-upgraded-job-start-afresh.md).

**How it showed.** One hung disk made a task late, so OUT had two folders of three. Every resume then exited with 75.

**Cause.** Any missing folder was taken to lie in the scratch space.

**Fix.** Only a job of an earlier release can have folders in both places.

**Test.** `so_does_one_of_which_a_task_has_never_started`.

**Cost.** None.
