# A lost network mount asked for no retry

**Found by.** An independent tester of the inputs, a model.

**How it showed.** Reads on a FUSE mount whose program had died gave exit 1 for 75. One of three peers whose reads timed out failed the whole job, though EIO was survived.

**Cause.** Only EIO and ESTALE counted as a file server's errors.

**Fix.** One list has the errors by which filesystems report a lost server. It serves the exit code and the test for a failing disk.

**Test.** `a_full_disk_is_worth_retrying_and_a_missing_file_is_not`.

**Cost.** None.
