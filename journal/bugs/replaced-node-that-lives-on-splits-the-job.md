# A node that had been replaced, but lived on, split a job with a stream (open in part)

**Found by.** A tester of the core.

**How it showed.** A spare took the address of a host that was cut off, and joined the team. Then another member landed on the old
host's side. Both sides counted as two of three, closed one stream with different samples, and exited with 0.

**Cause.** Majorities were counted by node. Any process that had ever worked on the job spoke for its node, even in a team that had had another.

**Fix.** The manifest lists the latest process of each node, with the epoch in which it took that place, and a leader merges the lists of all
manifests that it sees. A process that has been replaced speaks only for the team that it last began. Every member has the list before a
newcomer can work, so any side with a part of that team knows of the replacement. Nor does a replaced process count among those that have saved a closing.

**Test.** `a_process_that_has_been_replaced_makes_no_majority`. Without the fix, the two adopted the job.

At first no process spoke for a team from before its own start either. That made seed 7026983 of the series wait for a node that it did not need, so it now
holds only for a process that has come back after it was replaced. The seed is among those that always run.

**Cost.** The manifest has a new field, of about 17 bytes for each node. It is sent to all nodes again whenever one has been restarted.

To replace most of a team [now takes `--gone`](replacing-most-of-a-cut-off-team-splits-the-job.md).

**What no fix can do.** Three of five hosts fall silent, and the other two are started with `--gone` for them. In one history the three are dead, and in the other they are cut off and have acknowledged reads.
No packet passes in either, so the two see the same. They must go on in the first, since `--gone` is the only way out there, and must not in the second. Nor can they learn which files the three name.
Where a named node does answer, its word counts and the user's does not, as the script's control shows. [The script](../../tests/known/hosts/wrong-gone-splits-a-stream-job.py) is expected to fail.

**Independent check.** In five jobs, each of the three nodes was replaced in turn and different members were moved to the old host's side,
and only one side acknowledged anything. Two jobs also gave the reference's contigs after nine restarts each, some with empty folders, and a
final loss.

**A later check.** The first case still closes the stream on one side only, after the rule was eased for restarted processes. So did seven
hosts, twice, when a node was replaced at the very moment at which a firewall cut its old process and three others off.
