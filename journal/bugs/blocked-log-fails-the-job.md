# A log that nobody read failed the job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** With standard error in a pipe that was not read for a minute, the job failed with 75 although
`contigs.fa` was in OUT (`disks/blocked-log-fails-the-job`).

**Cause.** A thread that logged waited for the pipe, and its node was taken for hung.

**Fix.** One thread of each process writes the log. Others wait for it for half a second at most, and not at all until
it has caught up. The progress bar is drawn off the node's task too. A command still waits for its log before it exits.

**Test.** `a_log_that_nobody_reads_does_not_hold_up_the_job`. Without the fix no contigs appeared in 120 s.

**Cost.** One thread more. While the log is blocked, a process keeps 4,096 messages and drops further ones, and those
that a local job's nodes still hold when it ends are lost. Warnings about the result are in `run.json` too.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
