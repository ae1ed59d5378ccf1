# The example's batch script left the saved reads behind if it was requeued just after its job had published

**Found by.** A reviewer, as [a small finding](../small-findings.md).

**How it showed.** The job was killed between publishing and clearing away. The requeued script exited with 0, and the result was whole, but the state folders stayed, though success is to leave none. They can be removed by hand.

**Cause.** A requeued script ended as soon as `thresh check` passed, and only the nodes clear their folders away.

**Fix.** The script cannot see the folders of other hosts, but it can see [the job's record](../one-record.md) in `OUT/state`. While that is there, it runs the tasks, which succeed and clear their folders away.

It adds `--use-saved-pipes` then, since a job without a name would doubt its closed stream. It leaves out `--force`, with which the tasks would begin again, or [wait for a client](forced-stream-job-that-was-killed-after-publishing-waits.md).

**Test.** `the_requeued_example_script_clears_away_the_state_that_a_kill_has_left`.
