# A peer that returned as two others died stopped the survivors

**Found by.** The independent checker. `4b398d97` has it too.

**How it showed.** A job of `--peers` had shared files. A dead node was restarted just as the leader and one more host died. The survivors paused, since those "may name other reads by now", and exited with 75.
They finished if that node stayed away. Nothing was lost, but P23 and P43 were broken.

**Cause.** A new process makes a new leader wait for the absent nodes, [unless the old run would go on anyway](returning-node-holds-up-the-rest-of-a-team.md). That still meant half of the team, with only one host lost.
It had not been changed when [any survivors](../any-survivors.md) were allowed to finish.

**Fix.** The old run would go on anyway if its processes name all of the job's files, or are at least half of the team. If a new process stands for a member, it may have helped them to a group before the absent nodes had their 30 s.
So the leader then waits for that long first. At first it still waited whenever most processes were new.
The checker met that in 5 of 100 histories of churn, so their number no longer counts.

| Other option | Why not |
|---|---|
| Ignore only the new processes of nodes that had been left out | Three nodes may die together, and one return |
| End every such wait after 30 s | A new process could then bring the batches of a late node that names other reads by now, and succeed with them, where the survivors alone would have failed. That breaks P26 |
| Count the batches that the survivors hold, as a founder does | Every hello would grow with the number of sources. With two copies, that count is reached by about half of the team |

**What stayed.** Survivors that were under half of the team, and held all batches of files that they did not name, still waited. That was [mended later](returning-peer-stops-the-survivors-of-a-rack.md).

**Test.** `a_peer_that_returns_as_others_die_does_not_stop_the_survivors` fails in 22 of its 24 seeds without the fix. `two_survivors_finish_from_the_files_though_one_of_three_dead_peers_returns` has real processes.
`returning_peers_do_not_stop_a_survivor_that_they_outnumber` has the second case.
`a_resume_beside_a_survivor_fails_if_a_node_with_reads_of_its_own_never_comes` holds the wait that P26 needs to its end.

**Cost.** The survivors may wait twice, for up to 60 s in all.
