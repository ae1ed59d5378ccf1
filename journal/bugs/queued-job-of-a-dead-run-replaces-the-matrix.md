# A queued job of a dead run replaced the matrix

**Found by.** An independent tester of the workflow under Slurm, a model.

**How it showed.** A run got SIGHUP while its merge was queued. A later run made the matrix of another sheet, and exited with 0. Slurm then started the old job, which put back the old samples. `4d8eec97` did not have this.

**Cause.** A job went by the panel of its own run, however many had begun since.

**Fix.** Each run also saves its panel as the latest. A job fails at its start if that wants something else of it. To delete the folders of earlier runs would also end a live run that has another goal.

**Test.** `test_a_job_that_a_dead_run_has_left_queued_replaces_nothing_of_a_later_run`.

**Later.** Another tester, a model, found three gaps.

| What happened | Fix | Test |
|---|---|---|
| A queued job with a wrong `scratch` was refused after a later run had mended that, and withdrew the matrix | A job of an earlier run does nothing if its result is done | `test_a_job_of_a_dead_run_is_not_refused_for_its_old_settings` |
| A queued merge dropped a sample whose reads had changed since the later run | A merge of an earlier run drops none of its samples from the matrix | `test_a_merge_of_a_dead_run_drops_no_sample_whose_reads_have_changed_since` |
| Of two live runs with different sheets, the first failed | A later run has no say about a sample that it lacks | `test_a_run_goes_on_beside_a_later_one_that_has_other_samples` |

**Cost.** Of two runs at once that want different matrices, or different things of one sample, the first fails.
