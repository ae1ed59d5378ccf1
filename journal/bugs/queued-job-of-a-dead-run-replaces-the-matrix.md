# A queued job of a dead run replaced the matrix

**Found by.** An independent tester of the workflow under Slurm, a model.

**How it showed.** A run got SIGHUP while its merge was queued. A later run made the matrix of another sheet, and exited with 0. Slurm then started the old job, which put back the old samples. `4d8eec97` did not have this.

**Cause.** A job went by the panel of its own run, however many had begun since.

**Fix.** Each run also saves its panel as the latest. A job fails at its start if that wants something else of it. To delete the folders of earlier runs would also end a live run that has another goal.

**Test.** `test_a_job_that_a_dead_run_has_left_queued_replaces_nothing_of_a_later_run`.

**Cost.** Of two runs at once with different sheets, the first fails.
