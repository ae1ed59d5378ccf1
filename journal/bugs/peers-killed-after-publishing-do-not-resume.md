# A job of `--peers` or `srun`, or an evaluation, that was killed just after publishing did not resume

**Found by.** The audit of what clients sent and got back.

**How it showed.** In six of six schedules that the audit aimed at that moment, the same commands exited with 1 on the
publisher and with 75 elsewhere: `histories/peers-killed-after-publishing-do-not-resume`.

**Cause.** [The fix for local jobs](killed-after-publishing-does-not-resume.md) compared the receipt with the saved job
before any node started. One command of many cannot settle that, since it does not know what the others name. And each command of an evaluation has an id of its own.

**Fix.** Every kind of command lets a result pass that its own saved job may have published, and its node looks again once it has joined: if the leader has
adopted another job, that is refused before any work. A task of `srun` on a new host leaves the first look to the others. An evaluation is made again and replaces its own
earlier result, since the assemblies may have changed.
If the nodes had already [recorded the success](next-sample-exits-0-with-the-last-samples-contigs.md), the job is taken up again only if every node still has its manifest, so that no command can have ended.

**Test.** `the_same_commands_succeed_after_a_kill_between_publishing_and_clearing_away` and `a_step_that_was_killed_between_publishing_and_clearing_away_succeeds_on_other_hosts_too`.
Without the fix, each is refused for the finished result in OUT. `a_result_that_a_node_takes_for_its_own_is_not_replaced_by_another_job` guards the second look, and
`a_node_that_finds_its_jobs_result_and_no_other_node_neither_succeeds_nor_asks_for_a_retry` that a leftover folder gives the next sample no exit 0. Each was seen to fail with its rule taken out, and so was the first test
without the rule for records.

**Cost.** A node of `--peers` that is run again alone is refused only at `--pause-limit`, since the others may be late. It used to be at once.
Once any node has deleted its state, the job has finished, and the same commands are refused like those of any finished job.

**Independent check.** In 97 jobs of `--peers` with files, pipes or streams, all nodes were killed just after publishing or after recording
the success, and the same commands succeeded in 89. The other eight had both `--force` and `--stream`, and waited for a new client until
they exited with 75, leaving the result in OUT. Three evaluations that were killed after publishing were made again, rightly, for an
assembly that had changed; `srun` was not tried.

**What is left.** Those eight were [another bug](forced-stream-job-that-was-killed-after-publishing-waits.md).
