# The workflow kept a sample that the last release had refused

**Found by.** An independent tester of the workflow under Slurm, a model.

**How it showed.** `4d8eec97` had refused to assemble a sample. After the upgrade, `-- matrix` merged it, and exited with 0.

**Cause.** Only that release's successes were taken over.

**Fix.** Its `outcome.txt` counts as a refusal unless it tells of a success, and is removed like one. A second tester, a model, showed that this was not enough, since that release deletes the file at the end of a run.
So an error in the job's log counts too, while the sample has its folder and that release's stamps.

**Test.** `test_what_release_4d8eec97_has_refused_is_tried_again_before_it_is_merged` and `test_a_finished_run_of_release_4d8eec97_has_left_its_refusals_only_in_the_logs`.

**Cost.** In an upgraded panel, a job that was interrupted with an error is tried again whatever the goal.
