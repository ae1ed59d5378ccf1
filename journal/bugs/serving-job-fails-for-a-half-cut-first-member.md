# A serving job failed if its first host's only member lost its links to the second host

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 8204383, a job with `--serve` had nodes 0 and 1 on one host, and 2 and 3 on another. Node 0 was restarted, and waited on standby. Node 1 then lost
its links to nodes 2 and 3 for good. Nodes 0, 2 and 3 could reach each other, but the job paused, and failed at the pause limit.

**Cause.** The last team was of nodes 1, 2 and 3, and a serving team's tie goes to the first host, so the next team needed node 1. But the leader left out the node with the most
broken links, and did not ask whether the rest might go on. The paused job took both ends back, and chose the same one again.

**Fix.** If the rest could not go on without the nodes that it has chosen, and could without the other ends of the links, the leader leaves out those.

**Test.** `a_job_that_serves_keeps_the_end_of_broken_links_that_it_needs` fails in all of its seeds without the fix. `seeds_that_once_paused_for_a_node_that_was_heard_pass` has the seed.

**Cost.** Such a job may go on with fewer nodes than reach each other.

**Independent check.** Two serving jobs on two hosts had a link from the first host's only member cut for good and another node restarted,
and both answered lookups and succeeded. The exact case of the seed was only read. Its test was expected to fail and now must pass, which is
stricter.
