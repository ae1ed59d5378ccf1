# A node that was restarted on a full disk left its folder after a success

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In 5 of 28 schedules with a full disk, all exited with 0, and one node's batches stayed. It warns of that, and the job is not revived.

**Cause.** [Such a node goes without its folder](sick-disk-at-the-start-fails-a-peers-job.md), so it does not know whose the batches are.

**Fix.** After a success, a node whose disk is only full clears away as any other does. A folder goes only if its manifest is of the very job that has succeeded, or if it has no
batches. A disk that fails or hangs is still left alone, with a warning. This fix [could delete the only copy of acknowledged reads](full-disk-and-old-disk-lose-acknowledged-reads.md), which is mended.

**Test.** `a_node_that_has_restarted_on_a_full_disk_clears_its_folder_away_after_a_success`. Without the fix the folder stays.

**Independent check.** The folder went on tmpfs and ext4 that were out of blocks or of inodes, and the contigs were the reference's. It
rightly stayed under `--keep-state`, on a read-only disk, and where it held an earlier job of the same name.
