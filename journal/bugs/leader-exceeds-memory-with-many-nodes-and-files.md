# The leader exceeded `--memory` with many nodes and files

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The leader of 400 nodes that each named 1,000 files took 1.6 GB (`scale/leader-exceeds-memory-with-many-nodes-and-files`).
With 1,000 nodes and one file, voters took up to 108M of 80M.

**Cause.** Four things grew with nodes times files: the manifest's list for each node, the hellos that the leader kept, the hellos that were
on their way at once, and an encoding of the manifest for each answer. A connection from every node was not in the least memory.

**Fix.** The manifest lists runs of nodes for each source. The leader holds each input once, invites large hellos 2 MiB at a time, and its answers
share one encoding of the sources, the arguments and the faults. The least memory has 32K for each member and 8K for each input. Inputs that only other
nodes name are set aside in the pool, or refused before any is read. The leader of those 400 nodes now takes 60M.

**Test.** `the_leader_keeps_the_limit_though_many_nodes_name_many_files`, in which two of 24 nodes took 79M and 87M of 60M without the fix. Also
`a_large_hello_waits_for_the_one_before_it_but_not_for_ever` and `answers_share_their_large_parts_and_are_encoded_as_any_message_is`.

**Cost.** The least memory of a node rises by 24K for each member, so by 23M at 1,000 nodes, and by 8K for each input and for every 256 bytes of its path, beyond 3M in all. The manifest and the heartbeat
have changed. A node that dies just after its invitation can keep another's hello waiting for a second.

**Independent check.** Three nodes with 3,000 files of long names stayed within the least memory that they accepted. Hundreds of nodes were
not tried, and the invitations were checked only by reading, which found no fault.
