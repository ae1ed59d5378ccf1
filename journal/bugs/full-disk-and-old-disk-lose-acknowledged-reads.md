# With one full disk and one old disk, other reads replaced acknowledged ones, whose intact copy was then deleted (open in part)

**Found by.** A tester of the core.

**How it showed.** Node 0 of three was away while the others acknowledged 16 batches. All were started again, node 1 with an earlier copy of its
folder and node 2 with a full disk. Other reads were accepted, all nodes exited with 0, and node 2 deleted its folder, which had all 16 batches.

**Cause.** A node whose disk was [full at its start](sick-disk-at-the-start-fails-a-peers-job.md) did not read its folder. Without that, the job
could not tell an old disk from a sound one. After the success, the node [cleared away](node-that-restarts-on-a-full-disk-leaves-its-folder.md) any folder
with the job's manifest, though nobody had looked at its batches.

**Fix.** A disk that cannot be written is still read, if the command would resume its folder. The node brings its manifest, its bindings and
its batches, and supplies them like one whose disk has filled up later. If it has bindings, a job that is resumed takes no reads until it has been in a team.

A folder that could not be read at the start is deleted only if its job has no stream, or if one process has been in both its last team and the job's.
Otherwise it stays, with a warning.

If the disk hangs, or its folder cannot be opened either, the job [now waits](old-disk-and-unreadable-disk-let-other-reads-in.md).

This fix [took a folder for read if only its manifest was](folder-whose-batches-could-not-be-read-is-still-deleted.md), which is mended.

**Test.** `a_full_disk_is_read_and_makes_good_an_old_one` and `a_full_disk_is_heard_before_two_old_ones_take_other_reads`. Without the fix, other reads are
acknowledged. `a_folder_that_could_not_be_read_stays_if_it_may_have_reads_that_the_job_has_forgotten` finds the folder gone.

**Cost.** A node's first message has another form. A node with a full disk checks its saved batches before it joins, as others do, and a job with an open
stream that is resumed with such a node forms one or two teams more. A node whose disk refuses a write and then hangs at reading exits with 75.

**Independent check.** Jobs of three to six nodes with open streams, closed streams and files were resumed with one or two full disks and
gave the right contigs, and a folder on a read-only disk revived nothing in two later jobs of the same name. If the full disk also gave read
errors for its batches and the other holder came back empty, other reads were accepted and the folder was deleted, where the job used to
wait.

**What no fix can do.** Back up all disks of a job whose stream is still empty. In one history a client then has reads acknowledged, and in the other none comes. Kill the job, restore the disks, and submit other reads.
Every byte that any node or the new client can read is the same in both. The first history needs a refusal, and the second an acknowledgement. Every member records each batch, so one sound disk of the team tells the two apart.
A record elsewhere would only be one more disk. [The script](../../tests/known/hosts/old-disks-let-other-reads-replace-acknowledged-ones.py) is expected to fail.

An independent reader, a model, agreed for snapshots of blocks, and named two remedies for other restores. Neither was built. To ask for the user's word if all folders have new inodes would also stop every job whose state was moved to a larger disk.
A receipt that `submit` keeps would tell the histories apart, but only for a client that comes again from the same host.
