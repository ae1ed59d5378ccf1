# Under `--peers`, one host's state disk that was sick from the start failed the job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** If it was full, failed or hung, the others gave up after 120 s, even if they named the same reads.

**Cause.** A new job needs every node to name its reads, and a node could not start without its folder.

**Fix.** The command first tries a write in its state folder. If the disk is at fault, the node joins without a folder,
as one that has lost its disk, and supplies the reads that only it has. It touches nothing in the state folder. That
needs three nodes and a `--secret-file`. A node with a pipe still exits with 75, since a pipe is compared with notes in
the folder, and so does one whose disk passes that trial and fails in the next moment.

**Test.** `a_host_whose_disk_is_full_or_fails_from_the_start_supplies_its_reads` and
`a_host_whose_disk_hangs_from_the_start_supplies_its_reads`. Without the fix the job fails.

**Cost.** One more sync at the start. A disk that hangs delays the job by half of `--pause-limit`. Such a node writes no
list of peers for clients, and [clears its state away](node-that-restarts-on-a-full-disk-leaves-its-folder.md) only if the disk is merely full.

**Independent check.** It had brought two wrong answers, since the folder that such a node goes without may hold an earlier run's state. One [revived a finished job](diskless-node-leaves-the-manifest-of-a-finished-job.md),
and one [replaced acknowledged reads](nodes-without-their-folders-vouch-for-a-stream.md). Both are fixed.

**What is left.** The cases that still fail are [an open bug](sick-disk-fails-a-peers-job-whose-host-has-a-pipe.md).
