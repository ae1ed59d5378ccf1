# A job of one host started afresh in every allocation

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** With `--nodes=1` and a `--state-dir` that the site wipes, the example script requeued a job twenty times, and each allocation began with nothing.

**Cause.** A step of one task is a local job, which SIGUSR1 killed. The script took any signal for progress.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). A local job stops as the tasks do. After a kill, the script requeues only if OUT has a stage that it lacked before, or this was the first allocation. The program that feeds a pipe gets the signal too, so a pipe that ends with it is not closed.

**Test.** `a_step_of_one_task_stops_and_resumes_like_any_other`, `a_pipe_that_ends_with_the_time_is_not_taken_for_whole` and `the_example_is_not_requeued_again_if_its_tasks_are_killed_before_they_have_copied_a_further_stage`.

**Cost.** See that entry.
