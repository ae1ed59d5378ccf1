# A task of `srun` that started only as its job ended did not succeed with it (open in part)

**Found by.** The independent checker, a model, in seeds 1402306 and 1402630.

**How it showed.** The job had begun without a task, which started while the others were publishing. They exited with 0. The late task exited with 1, or waited for `--pause-limit` and exited with 75.

**Cause.** The others had cleared their state away, so nothing told it that the result in OUT was its own job's. If it had read their list already, it found nobody at those addresses, and did not know the job's id.

**Fix.** The receipt names the step, and the tasks that were late. Before such a task fails, it asks whether `thresh check` accepts the result for its command, and if so it succeeds. The step alone would not do, since a task may run a second command in it.

**Test.** `a_task_that_starts_after_its_job_has_ended_succeeds_with_it` and `a_task_that_joins_as_the_others_leave_succeeds_with_them`.

**Cost.** The receipt of such a job has the field `late_tasks`, which earlier releases ignore.

**Without a name or an id.** `check` accepts no such result of a stream. But one that has appeared since the task's command began is of the job that it would have joined, so it now succeeds: `so_does_one_of_a_job_without_a_name`.

**After the end.** A process that Slurm has started as the task, and that has never waited for a child, is no second command. It now succeeds too: `so_does_one_of_a_stream_without_a_name_unless_it_has_run_another_command`.
`SLURM_TASK_PID` alone would not do, since a shell gives its process to its last command.

**What no fix can do.** A command of a script that begins after the end finds the same OUT and environment as the second command of a late task, which is meant for another sample's stream. The first should exit with 0, and the second must not.
A note by the first command would not help, since that may have been killed. `--run-id` tells them apart, and the example script gives it. [The script](../../tests/known/tasks/task-that-starts-after-an-unnamed-stream-job-fails.sh) is expected to fail.
