# A task of `srun` that started only as its job ended did not succeed with it (open in part)

**Found by.** The independent checker, a model, in seeds 1402306 and 1402630.

**How it showed.** The job had begun without a task, which started while the others were publishing. They exited with 0. The late task exited with 1, or waited for `--pause-limit` and exited with 75.

**Cause.** The others had cleared their state away, so nothing told it that the result in OUT was its own job's. If it had read their list already, it found nobody at those addresses, and did not know the job's id.

**Fix.** The receipt names the step, and the tasks that were late. Before such a task fails, it asks whether `thresh check` accepts the result for its command, and if so it succeeds. The step alone would not do, since a task may run a second command in it.

**Test.** `a_task_that_starts_after_its_job_has_ended_succeeds_with_it` and `a_task_that_joins_as_the_others_leave_succeeds_with_them`.

**Cost.** The receipt of such a job has the field `late_tasks`, which earlier releases ignore.

**What is left.** A late task of a job with a stream, and with neither `--job-name` nor `--run-id`, still fails, since `check` does. The example script gives an id.
