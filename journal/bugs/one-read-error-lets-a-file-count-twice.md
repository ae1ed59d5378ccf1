# One failed open let a file count twice

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Two hosts named one content by two paths, and one open failed on one of them. All reads counted twice
(`state/one-read-error-lets-a-file-count-twice`).

**Cause.** The error was dropped, and the file was left out of the search for copies, like an empty one.

**Fix.** The error fails the command.

**Test.** `a_file_that_cannot_be_read_is_not_taken_for_one_without_reads`. With the error dropped, it got no identity
and no error.

**Cost.** None.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
