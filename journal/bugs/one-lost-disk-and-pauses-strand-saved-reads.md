# One lost disk and two pauses stranded acknowledged reads

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `known/one-lost-disk-and-pauses-strand-saved-reads`. Of three nodes, one was paused from its start, one lost its
folder, and the third, which had every batch, was paused meanwhile. The first two drew a new job, the third was refused as left over,
and no rerun found the reads again. Seeds 895613 and 908342 of the simulator failed in the same way.

**Cause.** Most nodes without a manifest were taken for proof that there was no job. But a node with an empty folder may have lost it.

**Fix.** A job with streams is drawn by [the rule of succession](one-empty-disk-splits-a-job.md), with all nodes standing in for the last team.
An empty folder counts only if its process is known to be the node's first. A local launcher knows that, and so does a task of `srun` that
finds no list of peers from an earlier attempt. Otherwise every node must answer. The rule that a stream's job is drawn only on two hosts
became needless, and is gone.

**Test.** `one_lost_disk_and_two_absences_strand_no_saved_reads` in the simulator and
`a_node_that_the_launcher_has_restarted_does_not_speak_for_a_paused_one` on real processes. Without the fix, the empty nodes form a team in both.

**Cost.** A job with streams that is run again under `srun` waits for every task, even if its first attempt had saved nothing. A first attempt
still starts with most nodes.

**Independent check.** The reviewers' script holds: the job finished with the right contigs. No further case was tried.

**A later check.** Of three nodes, one was paused and the other two came back with empty folders. They drew no new job and acknowledged no
other reads, and once the first woke the job finished with the right contigs.
