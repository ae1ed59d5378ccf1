# Nodes that moved twice before a team had met split a job with a stream

**Found by.** A tester of the fix for [nodes that return on another host](node-that-moves-to-another-host-splits-the-job.md).

**How it showed.** Four of seven nodes were cut off. Two of those were at once replaced under another `--host`, and a second later under a third.
Both sides closed one stream, with different samples.

**Cause.** Only a node's latest move was kept. So one side weighed the last team that had met by hosts which it had never had.

**Fix.** All of a node's moves are kept, and a team is weighed by the host that each member had before its first later move.

**Test.** `a_team_is_weighed_by_the_hosts_that_it_had_though_a_node_has_moved_since` now moves its node twice. Without the fix, the first team is
then weighed by the wrong hosts.

**Cost.** The manifest grows by about 11 bytes for each further move of a node. Its bytes are as before while no node has moved twice.

**Independent check.** The first case was run once more, and only one side acknowledged reads and closed the stream. Reading found no order
of moves that gives a team the wrong hosts.
