# One failed read made single reads of two files of mates

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** After one EIO at the start of R1, the job exited with 0 and an N50 of 1,221 in place of 16,961
(`inputs/one-read-error-unpairs-the-mates`).

**Cause.** The look at the first read names dropped its error, and a file without names was taken to be unrelated.

**Fix.** The error ends the command, and names the file.

**Test.** `a_file_that_cannot_be_read_is_not_taken_for_one_with_other_read_names`. It fails if the error is dropped
again.

**Cost.** None.

**Independent check.** The reviewers' case holds. With the error dropped again, the test failed with "the files were
taken as they are".
