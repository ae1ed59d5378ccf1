# A node that came back held up what was left of a team, and a sound node failed

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 7072440, a job of `--peers` on three hosts had left out node 1, and had all of its reads. Node 0 then went deaf, and node 1 was
started again. Node 0 finished alone. Node 2 waited for it, and failed at the pause limit, though without node 1 it would have finished too.

**Cause.** A new leader took any new process for the sign of a [new command](next-sample-gets-an-interrupted-jobs-contigs.md), and waited for the absent node, which might name other reads.

**Fix.** It does not wait if the old run would go on anyway: the processes that still run the job are at least half of the last team, the rest of that team is on one
host, and no new process is of that team. The new ones then join as they would have done a moment later. If most processes are new, it waits as before.

**Test.** `a_node_that_comes_back_does_not_hold_up_what_is_left_of_a_team_of_two`, of which all eight seeds fail without the fix. Seed 7072440 is among those that always run.

**Changed tests.** A script that closes a stream now waits for the nodes that are running, and not for all. In the older scripts all are running.

**Cost.** None.

**Independent check.** This was checked only by reading. The script that closes a stream is as strict as before, since it still waits for
every node that was running when it began, even one that dies meanwhile.
