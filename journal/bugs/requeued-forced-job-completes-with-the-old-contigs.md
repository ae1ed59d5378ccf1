# A job that has not run passes `check`

**Found by.** Independent testers of jobs under Slurm and of the documented limits, both models.

**How it showed.** A named job with `--force` was requeued before any task had started, and ended as COMPLETED with the old contigs. And `check` passed the first of two piped samples with one id after the second had been refused (`check-passes-the-first-sample-after-a-refusal-under-one-run-id`).

**Cause.** The name vouched though the run's id differed. A refusal left no trace.

**Fix.** If `check` has an id, only that vouches. Under `--force`, the script demands its own id in the receipt. A command with a pipe and no name gives the result up before it is refused.

**Test.** `a_name_does_not_vouch_for_a_run_that_has_not_taken_place`, `an_id_does_not_vouch_for_a_pipe_that_was_refused`.

**Cost.** To repeat a finished piped command with the same id makes `check` fail.
