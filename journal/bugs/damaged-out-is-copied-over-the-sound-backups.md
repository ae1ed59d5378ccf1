# A damaged or restored OUT overruled sound backups

**Found by.** An independent tester of the backups, a model.

**How it showed.** A requeue copied bad blocks from OUT over the backups. After OUT was rolled back, or a host had two backups and took the stale one, a closed stream took other reads.

**Cause.** [A backup](host-that-serves-out-holds-both-copies.md) only followed the first folder, and was never read.

**Fix.** Batches that a backup has from an earlier process are never written over, and the node reads them beside its own. A host's backups of one job are made one.

**Test.** `the_backups_make_good_an_out_that_is_rolled_back_or_damaged` and `a_host_that_has_run_two_nodes_in_turn_has_one_backup`.

**Cost.** A resumed node checks its backup too.
