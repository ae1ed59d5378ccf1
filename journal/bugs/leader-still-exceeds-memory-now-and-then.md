# One of 200 nodes that named 1,000 files still exceeded `--memory` now and then

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In two of seven runs of the script of [the earlier bug](leader-exceeds-memory-with-many-nodes-and-files.md), a node took 109M and 196M of 95M. The machine was
overloaded both times.

**Cause.** One is known, by reading. If a leader lost its quorum while nodes were waiting for their invitations, it asked them all for their hellos at once. Pausing the leader, then the followers and some voters, and
waking all together took one of 160 nodes to 110M of 92M in one run.

**Fix.** No node is asked for its hello without an invitation. Nodes that had stopped also went on being invited, two in each second, and could answer together when they woke. A heartbeat now
[waits for only 2 s](stopped-nodes-never-get-their-invitations-again.md), so a pause leaves about three rounds of invitations open, however long it is.

With both, 160 nodes were run four times on a machine with two to five times as much work as cores. The pauses that had given 110M gave 48M and 49M of 92M, in six rounds each. The audit's script
gave 70M of 92M. Stopping 155 nodes three times while they awaited their invitations gave 54M of 114M. The audit's 200 nodes were not run again, and four runs cannot rule out a rarer cause.

**Test.** `a_large_hello_waits_for_the_one_before_it_but_not_for_ever` and `nodes_that_have_stopped_get_few_invitations_and_keep_no_later_one_waiting_until_it_gives_up`.

**Independent check.** By reading only, of the change that asks no node for its hello without an invitation. Both ways to that request now
wait for room, a node that is turned away only looks for the leader again, and small jobs are not affected.
