# `stop` did not ask a process that had been replaced

**Found by.** The developer of the store, a model.

**How it showed.** By reading, and then in the simulator. Once another process had taken the rank of one that was cut off, `stop` succeeded, though that one could still finish the job and publish.

**Cause.** `stop` asked one process of each rank. The note in OUT named only those too, so even a shared OUT did not help, as had been thought.

**Fix.** The manifest keeps the processes that were replaced while they may only have been cut off, by [the test](spares-with-names-or-disks-split-a-stream-job.md) that also guards against splits.
`stop` names their ranks and fails if they could publish, and the note in OUT names them. `--gone` for the rank forgets them.

**Test.** `a_stop_fails_while_a_process_that_was_replaced_may_finish_the_job` fails in 8 of 16 seeds without the fix.

**Cost.** After a crashed peer has been replaced on another host without `--gone`, `stop` of a job that has all reads and no result exits with 1. The job still ends. The manifest has a new field, with a default.
