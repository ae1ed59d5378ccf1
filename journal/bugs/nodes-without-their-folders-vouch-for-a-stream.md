# Nodes that had joined without their state folders let other reads replace a batch that was acknowledged

**Found by.** A reviewer of [the fix for a disk that is sick at the start](sick-disk-at-the-start-fails-a-peers-job.md), and a tester of the core.

**How it showed.** Three nodes of five saved batches of a stream while the other two were away. All were started again, and
the disks of the three were full. The job went on from what the two knew, and acknowledged other reads under the ordinal of
a batch that it had acknowledged before.

**Cause.** A job with a stream may go on once every node answers, since whatever none of them has is then lost for good. A node
without its folder answered like one whose disk is lost, though its folder was still there.

**Fix.** Such a node says that it lacks its folder. If two or more new processes do, the job does not count as having heard
every node. It pauses, and names them. One is harmless, since every batch and binding is on two, unless another node has come back
with an empty folder. Then it waits too.

**Test.** `nodes_without_their_folders_do_not_vouch_that_a_stream_has_saved_nothing`. Without the fix the other reads are
acknowledged. `one_node_without_its_folder_is_awaited_if_another_has_lost_its_disk` has the second case.

**Cost.** A node's first message has another form. A job with a stream waits if two of its state disks are sick at its start.

**Independent check.** Reading found no way past the fix with one lost and one sick disk. But it counts nodes and not hosts, so a new job
with a stream failed when one host with two nodes had a full disk, which it had outlived before.
