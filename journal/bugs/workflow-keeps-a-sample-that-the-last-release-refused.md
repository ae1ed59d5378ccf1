# The workflow kept a sample that the last release had refused

**Found by.** An independent tester of the workflow under Slurm, a model.

**How it showed.** `4d8eec97` had refused to assemble a sample. After the upgrade, `-- matrix` merged it, and exited with 0.

**Cause.** Only that release's successes were taken over.

**Fix.** Its `outcome.txt` counts as a refusal unless it tells of a success, and is removed like one. A second tester, a model, showed that this was not enough, since that release deletes the file at the end of a run.
So the first run also takes an error at the end of the job's log for a refusal, and writes it to `refused.txt`. Three errors are those of a failure that was tried again.
A third tester, a model, had shown that the log alone is lost with an interrupted job, and that a full disk passed for a refusal.

**Test.** `test_what_release_4d8eec97_has_refused_is_tried_again_before_it_is_merged` and `test_a_finished_run_of_release_4d8eec97_has_left_its_refusals_only_in_the_logs`.

**Cost.** The logged refusal of a sample that the first run's sheet lacks is not taken over.
