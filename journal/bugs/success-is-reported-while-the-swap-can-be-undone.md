# A node could report success while the swap could still be undone

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [the swap](failure-in-the-swap-loses-both-assemblies.md), by reading, and
then in the test below. The publisher is killed just after `contigs.fa` has got its name. Nodes without a leader find the
assembly in OUT, exit with 0 and delete their saved reads. If the user then compresses `contigs.fa`, the next command takes
the swap for undecided, deletes the other new files, and puts the old assembly back.

**Cause.** A pending receipt counted as a success. The folder need not have been synced either.

**Fix.** Such a node first completes the swap of a dead writer, and accepts only the final receipt.

**Test.** `an_assembly_looks_whole_only_once_its_swap_cannot_be_undone`. Without the fix the new graph was deleted.

**Cost.** None. If all nodes are killed at that moment, and the user takes `contigs.fa` away before any other command, the
swap is still undone. That job has not succeeded, and has kept its saved reads.

**Independent check.** By reading only. A live writer's swap is left alone and is not taken for a success, and a failed
recovery gives no success. No fault was found.
