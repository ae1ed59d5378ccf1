# Connections that stalled cost a sound host, an epoch, or the news of the success

**Found by.** An independent tester of the core, a model, in three scripts.

**How it showed.** A firewall lost its state, so that open connections stalled and new ones worked. The team's links were made again, yet the leader gave a host up as silent. At the end of a job, hosts without the contigs exited with 1 or 75.
If the connection of one ping stalled too, the copy of a checkpoint failed in silence, and the team was changed 15 s later.

**Cause.** A connection for calls was replaced after 10 s. Heartbeats may be missing for 2.5 s, Raft's for under 2, and the news of a success is told for 4. A ping dialled once. Work in the background kept its error until it was waited for.

**Fix.** One rule in `rpc/stalls.rs`: if a connection that used to work owes an answer for a second, the call is made again on a spare, and the first answer counts. The spare takes over only if it answers first.
Replacing the connection outright would make a full link worse, where a handshake takes three slow round trips. Connections that have never answered get no spare, or a crowded start would dial twice.
A ping gets one after a quarter of its time. Work in the background that fails interrupts the team at once.

**Test.** `a_host_whose_open_connections_all_stall_is_not_left_out`, `connections_that_stall_as_the_job_ends_hardly_delay_its_success` and `work_that_fails_interrupts_the_team_before_it_is_waited_for`.
No simulated host missed the success before the fix, in 150 seeds. The end took 7 to 15 s there, so the second test holds its time. The finder's script shows the exit codes on real processes.

**Cost.** One more connection for each silence of a second.

**Not mended.** If a firewall goes silent and then refuses, nodes still exit with 1. A node that was out of touch and finds most voters' ports closed sees just what it would if [the job had ended](cut-off-node-asks-for-a-retry-that-cannot-work.md).
