# `stop` succeeded though a cut-off node could still publish

**Found by.** An independent tester of coordination, a model.

**How it showed.** In `stopped-job-is-finished-by-a-cut-off-node`, `stop` exited with 0, and a cut-off node then assembled alone and replaced the old
assembly.

**Cause.** A stop was final at once unless the job could split. That dated from when a minority could not go on.

**Fix.** Unless a stream is open, a stop without contigs is final only once each node has heard of it or is known to have ended: it has left at
SIGTERM, is said to be gone, or its address refuses connections. A firewall may refuse too, so the last counts only where the node would find the stop
in a shared OUT.

**Test.** `a_stop_fails_while_a_node_that_is_cut_off_may_finish_the_job` fails in 8 of 12 seeds without the fix; the others have no cut.

**Cost.** `stop` exits with 1 after a peer has crashed on another host. A cut-off process whose rank has since been given to a working member is still
not asked. Only the note in a shared OUT holds that back.
