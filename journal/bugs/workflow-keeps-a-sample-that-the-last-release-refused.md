# The workflow kept a sample that the last release had refused

**Found by.** An independent tester of the workflow under Slurm, a model.

**How it showed.** `4d8eec97` had refused to assemble a sample. After the upgrade, `-- matrix` merged it, and exited with 0.

**Cause.** Only that release's successes were taken over.

**Fix.** Its `outcome.txt` counts as a refusal unless it tells of a success, and is removed like one.

**Test.** `test_what_release_4d8eec97_has_refused_is_tried_again_before_it_is_merged`.

**Cost.** None.
