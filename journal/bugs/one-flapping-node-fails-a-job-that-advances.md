# One node that kept crashing failed a job that was making progress

**Found by.** A tester of the core.

**How it showed.** One node of five was killed and restarted every 8 s. The job ended with `no progress for 30 s`, though it had
acknowledged a batch or answered a lookup every second.

**Cause.** A job's trouble ended only if it got to a later phase, or if one epoch lasted for four time-outs. A team that waits for clients gets to
no later phase, and it took the node back at once, however often that had been lost.

**Fix.** For a team that only has clients to serve, one time-out without a fault is enough. A node that has been lost three times is taken back
only after that, or if the job is paused, and no work is interrupted for it.

**Test.** `a_node_that_keeps_crashing_neither_fails_a_job_nor_keeps_it_from_its_work`. Without the fix, the job failed at the pause limit.

**Cost.** After its third loss a node comes back to an idle team 4 s later, and to a working one only with the next change of the team.

**Independent check.** The script that showed the bug holds. In two jobs of three nodes with nine crashes each, a node was always back
within about 4 s, and the contigs were the reference's.
