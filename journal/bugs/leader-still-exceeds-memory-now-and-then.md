# One of 200 nodes that name 1,000 files still exceeds `--memory` now and then (open)

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In two of seven runs of the script of [the earlier bug](leader-exceeds-memory-with-many-nodes-and-files.md), a node took 109M and 196M of 95M. The machine was
overloaded both times.

**Cause.** One is known, by reading. If a leader lost its quorum while nodes were waiting for their invitations, it asked them all for their hellos at once. Pausing the leader, then the followers and some voters, and
waking all together took one of 160 nodes to 110M of 92M in one run.

**What was tried.** No node is now asked for its hello without an invitation, which `a_large_hello_waits_for_the_one_before_it_but_not_for_ever` checks. Whether that mends the bug has not been shown. With 100 nodes
those pauses showed nothing in two runs before the change and two after it, and 160 have not been run since. Nodes that are slow to answer their invitations can still send their hellos together.

**Test.** [Its script](../../tests/known/scale/leader-still-exceeds-memory-now-and-then.py) is expected to fail now and then.

**Independent check.** By reading only, of the change that asks no node for its hello without an invitation. Both ways to that request now
wait for room, a node that is turned away only looks for the leader again, and small jobs are not affected.
