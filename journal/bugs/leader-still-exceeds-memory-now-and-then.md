# One of 200 nodes that name 1,000 files still exceeds `--memory` now and then (open)

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In two of seven runs of the script of [the earlier bug](leader-exceeds-memory-with-many-nodes-and-files.md), a node took 109M and 196M of 95M. The machine was
overloaded both times.

**Cause.** It has not been found. It was always the first node of a host, and so probably a voter.

**What was tried.** Killing the leader, and pausing four voters in turn, did not show it.

**Test.** [Its script](../../tests/known/scale/leader-still-exceeds-memory-now-and-then.py) is expected to fail now and then.

**Independent check.** By reading only, of the change that asks no node for its hello without an invitation. Both ways to that request now
wait for room, a node that is turned away only looks for the leader again, and small jobs are not affected.
