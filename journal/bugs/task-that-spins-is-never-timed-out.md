# A task that computed for ever was never timed out

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** By reading, and in a test of the coordinator. The job only warned, though it is promised to fail once
it makes no progress.

**Cause.** A giant task looks the same as an endless loop, so computing had no limit.

**Fix.** It has ten times the pause limit. Then the members that compute are left out, if they can be spared, and their
work is done again. If that does not help, the job fails and names `--pause-limit`.

**Test.** `a_task_that_never_ends_is_done_elsewhere_once_and_then_fails_the_job`. Without the fix the first team stays
for ever.

**Cost.** A sound task that takes over 20 minutes, while nothing else in the job advances, needs a greater
`--pause-limit`.

**Independent check.** One node was made to spin for ever in a write to OUT. The job warned every 20 s, left the node out after the promised
200 s, and gave the same contigs. A spin in the write of a batch cost one epoch, and a task that spins on every node was not tried.
