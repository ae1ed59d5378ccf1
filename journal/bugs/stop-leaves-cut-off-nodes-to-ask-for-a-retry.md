# A stopped job left the nodes that only its client reached to ask for a retry

**Found by.** Sweeps of the simulator: seeds 27002124, 43032206 and 43038586.

**How it showed.** The first member of a serving team of two was cut off for good. It won the tie, served alone, was stopped and exited with 0. The other nodes waited for the pause limit, and exited with 75.

**Cause.** Only nodes told each other of a success, and these could not reach each other. That had been taken for [the case that has no fix](cut-off-node-asks-for-a-retry-that-cannot-work.md). But the client reached both sides.

**Fix.** Once its stop is acknowledged, the client asks that leader for the outcome, and passes a success on to the nodes that the leader does not hear. It is the message that the leader tries to send them itself.
The judge could have excused these seeds, as it does for a partition. It is unchanged.

**Test.** `a_stop_ends_the_nodes_that_only_its_client_reaches`.

**Cost.** If a node is unheard, `thresh stop` returns later: by 1.5 s for a silent host, and by 4 s at most.

**What is left.** A stop that reaches the paused side first ends it with "stopped by a client" and exit 1, as in seeds 12010009 and 27016491. Those nodes keep their reads, and ask for no retry. A job that takes over 4 s to end is not waited for.
