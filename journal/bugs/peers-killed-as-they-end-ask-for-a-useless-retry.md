# Peers that were killed as they ended asked for a retry that could not work

**Found by.** A tester of faults on the first release.

**How it showed.** Eight peers were killed once the first had exited with 0, and all were run again. Those that had ended were refused, since OUT held a result and they had no state. The rest waited for just those,
said "start them", and exited with 75, at every retry. The contigs were right.

**Cause.** A node that finds its job's result and no leader already exited with 1. But enough nodes were left here to elect one, and a leader took any wait for absent nodes for a passing fault.

**Fix.** If a node has found its job's result in OUT and the job cannot be taken up, the wait ends with 1, and the message says to ask `thresh check`. The nodes do not succeed by themselves, since the absent ones may name the next sample's reads by now.

**What remains.** They first wait for `--pause-limit`, since a host may only be late, and their state stays until the user removes it.

**Test.** `peers_that_were_killed_as_they_ended_ask_for_no_retry`.
