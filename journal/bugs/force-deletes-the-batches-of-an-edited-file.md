# `--force` deletes the saved reads of a file that has been edited in its middle (open)

**How it showed.** In the independent check of [which batches are
deleted](force-deletes-other-nodes-copies-of-a-file-that-is-gone.md). A job was killed, and its file was replaced by one
of the same size and ends, with other bases between them. A forced command for other reads deleted the job's folders
without a word.

**Cause.** `can_be_read_again` compares the size and both ends of a file, but not its stamp, which shows the edit.

**What was tried.** Nothing yet. Comparing the stamp too would also set aside the folders of a file that has only been
touched or copied.

**Test.** [Its script](../../tests/known/histories/force-deletes-the-batches-of-an-edited-file.sh) is expected to fail.
