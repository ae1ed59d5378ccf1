# A node that could not read its batches counted as having its state, and its folder was deleted

**Found by.** A tester of [the fix](full-disk-and-old-disk-lose-acknowledged-reads.md).

**How it showed.** Node 0 of three was away while the others acknowledged 32 batches. All were started again, node 1 with an empty disk, and node 2 with one that
gave errors for its files of batches for a while. Other reads were accepted, all exited with 0, and node 2 deleted its folder, which could be read again by then.
If that disk was also full, the job had paused before the earlier fix, so that case was a regression.

**Cause.** A node that had read its manifest was taken to have read its folder. Nothing told the leader, or the clearing away, of the parts that the store had failed to read.

**Fix.** Such a node says so in its hello. While a stream is open it counts as one without its folder, so the job waits if a node of a second host is so too, or has lost its folder.
After a success, its folder is deleted only if one process has been in both the job's last team and the one that the folder had at the start. Otherwise it is set aside, or stays
on a full disk, with a warning. If the other disk is old and not empty, [other reads were still taken](old-disk-and-unreadable-disk-let-other-reads-in.md), until a later fix.

**Test.** `a_node_that_cannot_read_its_batches_is_awaited_if_another_has_lost_its_disk`, in which the job does not pause without the fix.
`a_full_disk_keeps_the_batches_that_could_not_be_read_at_the_start` and `a_folder_whose_batches_could_not_be_read_at_the_start_is_set_aside` find the folder gone.

**Cost.** Such a node's hello has another form. The node tries those parts once a second, and repeats its hello when they can be read, so that the job goes on.
One whose disk is also full must be started again for that.

**Independent check.** With an empty or a second unreadable disk the job waited, also across a restart, refused other reads, and went on by
itself once the disk recovered. It still took other reads if the lost holder was named with `--gone`, a closed stream still printed `saved`
for other reads, and under `srun` the unread folder was still deleted. The fix also made a job with an open stream wait for good for two bad
sectors, or for one beside a replaced disk, where it used to finish.
