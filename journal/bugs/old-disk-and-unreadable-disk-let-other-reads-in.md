# With one old disk and one unreadable disk, other reads replaced acknowledged ones

**Found by.** A tester of [the fix](full-disk-and-old-disk-lose-acknowledged-reads.md). A tester of the core found that `--gone` for the other holder did the same.

**How it showed.** Node 0 of three was away while the others acknowledged 32 batches. All were started again, node 1 with an earlier copy of its folder or not at all, and node 2
with a disk that gave errors for its files of batches. Other reads were accepted and assembled, and all exited with 0. So it went if the folder of node 2 lay beside that of another rank.

**Cause.** An old disk looks like a sound one, so the job saw a single sick disk, and went on. Only blank nodes looked beside their folders, and only for nodes that had joined.
A disk that recovered was tried, but what it held was listed only when a team began, by when it could fail again.

**Fix.** If most of the last team have been restarted while a stream is open, the job waits for a folder that nobody has read, as it does for an absent node.

- A node is awaited unless all that it has missed are the bodies of batches, which hide no binding.
- Each node looks beside its own folder. A blank one also counts the folder of a node that is said to be gone.
- What a recovered disk holds is listed at once.

The first form of this fix let two other members of the last team make up for such a node, [which was wrong](later-epoch-of-a-minority-hides-an-unread-folder.md).
If no disk shows any trace of the job, and one cannot even be listed, the job looks just like a new one with one sick disk, which begins.

**Test.** `a_disk_that_cannot_be_read_is_awaited_since_another_may_be_old`, `the_last_holder_is_awaited_if_the_other_is_gone` and
`a_folder_of_another_rank_is_awaited_though_it_lies_beside_one_that_is_in_use`. Without the fix the job does not pause.

**Changed tests.** `nodes_without_their_folders_do_not_vouch_that_a_stream_has_saved_nothing` ended by demanding that the job go on beside one unreadable disk. That is the cost below, since the job cannot tell that case from this bug. It now sees the
pause, applies its remedy, and asserts the same as before. Four tests that an unread folder is kept used this bug to get there, and now use `--gone`.

**Cost.** A job with an open stream no longer resumes by itself if one disk hangs, cannot be read at all, or has a bad sector outside the bodies of its batches. When it is resumed under `--peers`, each node reads the manifests of all nodes that share its state folder.

**Independent check.** With the other holder old or gone, the job waited for an unreadable disk, a hung one and a folder of another rank,
and the changed tests keep their assertions. But it took other reads if the unreadable folder had no manifest, or if the losing side of a
partition had reached a later epoch, where it used to wait, and a retry got past the wait for other ranks if a Raft group had survived. It
also now waits for a full disk that can be read and holds no bindings, and the case of two old disks is a choice of availability, since
waiting would mend it.

Those are mended: [the later epoch and two old disks](later-epoch-of-a-minority-hides-an-unread-folder.md), [the missing manifest](unread-folder-without-a-manifest-is-deleted.md),
[the retry](waiting-job-gives-blank-nodes-a-manifest.md) and [the full disk](full-disk-without-bindings-stops-a-resumed-job.md).

**A later check.** The job waits for the unreadable folder under `--peers` and `srun`, and goes on by itself when the disk recovers. A sick
node that restarts while two others run on stops nothing. A new job with a stream beside a disk that cannot be listed could wait too, so
that remainder is a choice for availability.
