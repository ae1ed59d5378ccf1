# In a job array, the example's watcher requeued the other samples too

**Found by.** A tester of the fix for [the loss of the batch script's host](loss-of-the-batch-host-is-not-requeued.md), which caused it.

**How it showed.** When the last task of an array lost the host of its script, a task that ran soundly on other hosts was killed and requeued too.

**Cause.** That task's `SLURM_JOB_ID` is also the id of the array, so `scontrol requeue` took it for all tasks.

**Fix.** In an array, the watcher names its job by the array's id and the task's index.

**Test.** `only_the_task_of_an_array_whose_first_host_is_marked_down_is_requeued`, in `jobs_under_slurm`. If the watcher is given `SLURM_JOB_ID`,
the other task is requeued too.

**Independent check.** In an array of two under a real Slurm, only the task whose batch host was marked down was requeued, and a cancelled
job was not. But the fix causes a new bug: a job that is submitted from a task of an array inherits that task's variables, so its watchers
kill and requeue the submitting task within seconds, without any fault.
