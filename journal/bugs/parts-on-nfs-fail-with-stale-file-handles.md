# `--parts` on NFS failed with "Stale file handle", attempt after attempt

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** On a model of NFS, jobs of 20 hosts failed with no fault, and could leave OUT empty
(`slurm/parts-on-nfs-fail-with-stale-file-handles`). One lost host ended a job in the same way
(`slurm/host-lost-while-parts-are-published-on-nfs-fails-the-job`).

**Cause.** Every host replaced the receipt, and deleted the same old drafts, at the same time. NFS tells all but the
quickest that the file is stale.

**Fix.** Members find out which of them share a folder by looking for each other's private folders, and only the lowest
rank of each publishes there. Clearing a private folder and reading a receipt try again if a file is stale. The first
version failed the same script in another way: the one publisher took seconds to move the old parts, and the leader left
it out as sick, and then each successor. A publisher now says that it is one, and counts each call to a file as
progress.

**Test.** `one_node_publishes_the_parts_of_all_hosts_that_share_a_folder` saw four publishers without the fix.
`a_publisher_that_has_many_old_parts_to_move_is_not_left_out` fails with the first version.

**Cost.** Two small exchanges, and a hidden folder that each node of `--peers` or `--parts` makes and removes. One host
moves all old parts of a shared folder. A report to the leader has one more field.

**Independent check.** Both scripts hold. By reading, a job that fails after its parts have got their names leaves them
unlisted until the next job publishes there. They take room, but no manifest or `check` counts them. No real NFS was
tried.
