# A killed node that was slow to end kept its command from resuming

**Found by.** The seeded test of sequences of commands, in seed 16, on a crowded machine.

**How it showed.** A local job was killed and run again at once. It exited with 1, saying that `node-1` was in use.

**Cause.** A node's lock was awaited for only 2 s. Its holder was most likely a killed node within a sync, which was not proved.

**Fix.** A local job has its state folder to itself, so such a holder can only be dying. It is awaited for 30 s.

**Test.** `a_local_job_waits_for_a_killed_node_that_is_slow_to_end`.

**Cost.** The stale lock of a dead host on a file server is named that much later.
