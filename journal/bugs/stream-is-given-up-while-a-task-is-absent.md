# A job of srun gave up its stream while a task was absent that might have had it

**Found by.** An independent check of an earlier fix.

**How it showed.** In a review of the rule for lineages.

**Cause.** A job started afresh if all of its hosts were there and no task had claimed a folder. But a host with several tasks
counts as there once one of them has come.

**Fix.** It starts afresh only if all tasks have come. Otherwise it is refused, and says to start them all.

**Test.** `a_stream_is_not_given_up_while_a_task_is_absent_whose_host_is_here`.

**Cost.** Availability: such a job needs all of its tasks to start afresh.

**Independent check.** It held on real processes with the variables of `srun`. Three tasks on two hosts had a stream
acknowledged, and were killed. One task of each host came back to an empty disk, and both were refused, with the advice to
start all. With the disks back, the job gave the reference's contigs of all its reads.
