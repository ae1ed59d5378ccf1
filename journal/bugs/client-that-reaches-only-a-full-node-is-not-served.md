# A client that reached only a node with a full disk was not served

**Found by.** An independent tester of the fixes of coordination, a model.

**How it showed.** A firewall let a client reach one node, whose disk was full from its start. `submit` timed out beside a healthy job.

**Cause.** The fix of [seed 52007292](rare-seeds-of-the-simulator-still-fail.md). A node told clients of its job only once it had itself saved that.

**Fix.** The leader's word that any node has worked on the job will do too.

**Test.** `a_client_that_reaches_only_a_node_with_a_full_disk_goes_through_that`.
