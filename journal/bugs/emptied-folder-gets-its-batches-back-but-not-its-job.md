# A folder that a cleaner had emptied got its batches back, but no job resumed from it

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [an earlier fix](deleted-batches-of-an-idle-job-go-unnoticed.md)
(`histories/emptied-folder-gets-its-batches-back-but-not-its-job`). All files of one of two nodes were deleted, and it
said that its batches were saved again. Then both nodes were killed, and the other lost its disk. The first refused its
own folder.

**Cause.** The patrol wrote the batches and bindings again, but not the manifest, the notes or the folder's mark. It did
not look at those at all, though a cleaner that goes by age takes them first. A node whose whole folder had gone only
warned, and went on counting as a copy.

**Fix.** Each pass begins by restoring whatever has been deleted: the mark, the notes, the batches with their bindings and
closing lists, and the manifest. A node that cannot do so reports a broken disk, and the team copies its batches to others.

**Test.** `a_job_resumes_from_a_folder_that_a_cleaner_has_emptied` and
`the_batches_of_a_node_whose_whole_folder_is_deleted_are_copied_to_the_others`. Without the fix, the files and the second
copies never came back.

**Cost.** A node keeps its two notes in memory. A job with a stream now loses a node whose folder has been removed, where
it used to warn. The window is still one pass. Nothing outside the node's folder is restored, such as the secret or the
record of `srun` in `OUT/state`.

**Changed tests.** `a_file_of_batches_that_has_been_deleted_acknowledges_nothing` demanded that nothing be acknowledged
after the deletion. That is wrong if the patrol passes between the deletion and the next batch, since the files are then
sound again: with a wait of 13 s there, it failed for a batch that had both copies. It now demands two synced copies, in files that have names, of whatever is acknowledged. It still fails if
the sync of a deleted file succeeds.

**Independent check.** The script that showed the bug holds. No other way to empty a folder was tried. The changed test is
as strict as the old one about what is promised. The old one also forbade an acknowledgement that had two sound copies, and
that is all that the new one allows. With the check for a deleted file taken out of the sync, the new one failed, for a
batch with one copy.
