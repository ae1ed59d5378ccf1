# Acknowledged batches whose files were deleted went unnoticed, and vanished with the process

**Found by.** An independent check of an earlier fix.

**How it showed.** In the check of [the fix for deleted files](batches-are-acknowledged-into-deleted-files.md). The files of an open
stream were deleted on both of its nodes, and nothing more was submitted. The job said nothing, and no disk had the batches.

**Cause.** Only a sync showed a deletion, and a file is synced only when it is written to. The patrol read the open files, and found
them sound.

**Fix.** The patrol writes such batches, and the bindings, to new files, and warns. So the window is one pass.

**Test.** `batches_whose_files_are_deleted_from_an_idle_job_are_saved_again`. Without the fix, it waited in vain for the copies.

**Cost.** One `fstat` for each file in each pass.

**Independent check.** The batches of an open stream, and of a closed one, were deleted on all three nodes of `--peers`.
They came back within 13 s, and both jobs gave the reference's contigs after a kill. [A folder that has lost its other
files too](emptied-folder-gets-its-batches-back-but-not-its-job.md) was not made good, which is mended.
