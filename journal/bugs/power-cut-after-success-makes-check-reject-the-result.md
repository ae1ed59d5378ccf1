# `check` rejects a result that its job has made again

**Found by.** Independent testers of the operator's tools and of faults at sites, both models.

**How it showed.** A named job with `--force` published its own result again. `check` rejected that after a power cut, or for as long as the job served (`resumed-forced-serving-job-is-rejected-by-check`). So it did after a task had started when its step was over (`late-forced-task-makes-check-reject-its-own-jobs-result`).

**Cause.** The mark of a result that is given up was removed only at the job's end, and without a sync. Every forced process made one at its start.

**Fix.** It is removed and synced right after the swap. A task gives up a result of its own step only once it has met the other tasks again.

**Test.** `no_power_cut_brings_back_the_mark_of_a_result_that_was_given_up`, `a_name_vouches_again_once_a_forced_job_has_published_its_own_result_anew`, `a_forced_task_that_starts_after_its_step_has_succeeded_gives_nothing_up`.

**Cost.** Up to three more syncs of OUT.
