# The example for Slurm was not requeued if its batch host was marked as down, or was lost with the next two

**Found by.** A tester of the fix for [the loss of the batch script's host](loss-of-the-batch-host-is-not-requeued.md).

**How it showed.** Under Slurm 22.05, a job whose first host was marked as down while it still ran ended as failed. One whose first three
hosts lost power together stayed, idle. Somebody had to submit either again.

**Cause.** A host that still runs reports that the script has been killed, and Slurm then ends the job before any watcher's next look. And all
watchers were on the first three hosts, which are neighbours.

**Fix.** Every host has a watcher, which sleeps for a random time that grows with their number. When Slurm ends the job, a watcher requeues it if the
script was killed by SIGKILL and the job has lost a host. A job that is cancelled stays so. Asking whether the host is down was tried first, but
under `ReturnToService=2` it can be back at once.

**Test.** In `jobs_under_slurm`, `only_the_task_of_an_array_whose_first_host_is_marked_down_is_requeued` and
`a_job_that_loses_its_first_three_hosts_is_requeued`. Without its part of the fix, each waits in vain for the requeue.

**Cost.** Every host runs one more shell, and calls `scontrol` once if the job is cancelled, requeued or out of time. The calls of `squeue` are as
frequent as before. If nearly all hosts are lost, the requeue can take 6 s for each host that the job had. The signal at a job's end leaves a watcher
only Slurm's `KillWait`, which is 30 s by default, and a job of one host has no other to watch it. `jobs_under_slurm` takes about 20 s longer.

**Independent check.** Only the changed way in which the tests cut a host's power was checked, by reading. It still stops all of the host's
processes before it kills any, and the older test's demands are unchanged, so that is as strict as before.
