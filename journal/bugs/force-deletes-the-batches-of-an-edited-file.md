# `--force` deletes the saved reads of a file that has been edited in its middle

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [which batches are
deleted](force-deletes-other-nodes-copies-of-a-file-that-is-gone.md). A job was killed, and its file was replaced by one
of the same size and ends, with other bases between them. A forced command for other reads deleted the job's folders
without a word.

**Cause.** `can_be_read_again` compares the size and both ends of a file, but not its stamp, which shows the edit.

**Fix.** It compares the stamp too, so a file can be read again only if it is known to be the same.

**Test.** `force_sets_aside_the_batches_of_a_file_that_has_been_edited_in_its_middle`. Without the fix the batches were
gone.

**Cost.** The folders of a file that has only been touched or copied are set aside too, and take room until the user
removes them.

**Independent check.** It held. The batches were set aside after the file was replaced, edited in place with its time set
back, or reached by a link that had been changed. So they were if the forced command named the same file, if the notes or
the manifests were deleted, and after a refused attempt. Those of an unchanged file were deleted. Only local jobs were tried.
