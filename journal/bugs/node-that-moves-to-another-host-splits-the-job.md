# Nodes that returned under another host's name split a job with a stream

**Found by.** A tester of the core, by reading. A developer then showed it on real processes.

**How it showed.** Seven nodes were on five hosts. Four, with three fifths of the weight, were cut off, and two of those were at once replaced under
another `--host`. Both sides closed one stream, with different samples.

**Cause.** The manifest had one host for each node, which a new team overwrote before it had met. So the side that knew of that team weighed
the one before it by the new hosts, and the other side by the old ones. Each had a majority.

**Fix.** The host is part of the record of a node's latest process, which leaders merge from all manifests, and so are the epoch of its latest
move and the host that it had before. Each team is weighed by the hosts that it had.

**Test.** `a_team_is_weighed_by_the_hosts_that_it_had_though_a_node_has_moved_since`. Without the fix, the losing side of a tie won too.

**Cost.** The manifest's format changes, and it grows by up to 16 bytes for each node that has moved. Only a node's latest move was kept at first,
which [still split a job](node-that-moves-twice-splits-the-job.md).

**Independent check.** The first case now closes the stream on one side only. When the same two nodes were replaced a second time under yet
another host's name, before the cut had been noticed, both sides closed it with different samples in three runs of three. A second
replacement on the same host was safe in three runs.
