# `--peers` with the hosts in another order drew a new job beside the saved one

**Found by.** A tester of the core.

**How it showed.** Three hosts acknowledged 16 batches, and were killed. They were started with the same name and state folders, and with their ranks
rotated. Other reads were accepted without a warning, and all exited with 0. The first reads stayed in their folders.

**Cause.** A node of `--peers` looked only at the folder of its own rank, so every node came blank.

**Fix.** A blank node tells the leader which jobs of its name have streamed reads in the folders beside its own. The leader refuses to draw a new job if no node has
brought one of those, and none knows it to have succeeded. It names the folder, its host and the remedy. A command that names only files, without `--use-saved-pipes`,
cannot mean those reads. It runs as before, and leaves their folders alone.

The node cannot decide that alone, since the folder may be that of a node which shares the state folder and starts later. The leader draws a job only once
all nodes have come. Resuming would not be right either, since each rank has named reads of its own.
This fix [missed the case in which only some hosts change their ranks](two-hosts-that-swap-ranks-lose-and-delete-acknowledged-reads.md).

**Test.** `hosts_that_have_changed_their_ranks_draw_no_new_job_beside_acknowledged_reads`, in which a new job waits for reads without the fix, and
`a_blank_node_that_starts_first_is_not_refused_for_the_folders_beside_its_own`.

**Cost.** A hello has one more field. A record of a success counts only for the rank that made it, so if the ranks change after a job that has succeeded without a
node, the next job of that name is refused until that node's folder is removed.

**Independent check.** Rotating all three ranks was refused with the name of a folder, and after a swap of two the other reads were refused
if the third host knew the batches. If that host had been away while they were acknowledged, other reads were accepted, all nodes exited
with 0, and both intact copies were deleted.
