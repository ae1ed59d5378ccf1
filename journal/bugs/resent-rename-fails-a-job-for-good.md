# A rename that NFS had sent twice failed a job for good

**Found by.** An independent tester of the operator's tools, a model, with a model of NFS.

**How it showed.** A rename was done, its answer was lost, and the second try said that the file was gone. The job exited with 1, and the same command then succeeded.

**Cause.** The error was trusted.

**Fix.** A rename counts as done if the very file, by its inode and time, then has the new name.

**Test.** `a_rename_whose_answer_is_lost_counts_as_done`. No real NFS was tried.

**Cost.** One more look before each rename.
