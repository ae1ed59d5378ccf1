# One full disk failed a new job with a stream if its host had two nodes

**Found by.** A tester of [the fix for nodes without their folders](nodes-without-their-folders-vouch-for-a-stream.md), which had caused it.

**How it showed.** Of three hosts with two nodes each, one had a full state disk from the start. The job paused, and exited with 75.

**Cause.** Any two nodes without their folders were taken to have both copies of some batch, perhaps. But a job on several hosts
acknowledges no batch that is only on one.

**Fix.** Such a job counts the hosts of those nodes, both as they are now and as its manifest has them. A job on one host still counts nodes.

**Test.** `a_stream_does_not_wait_for_one_full_host_with_two_nodes`. Without the fix the job pauses.

**Independent check.** The first case was run once more, and the job succeeded. Nothing else was tried.
