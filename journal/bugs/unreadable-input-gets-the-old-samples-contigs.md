# An input that could not be looked at counted as gone, and got the last sample's contigs

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** With kept state and a new sample at the same path, a failing `stat` gave a warning and the old
contigs (`state/unreadable-input-gets-the-old-samples-contigs`).

**Cause.** Any error was taken for absence, by the command and by the nodes. The receipt then recorded nothing of the
file.

**Fix.** Only `NotFound` means gone. Any other error fails the command, and leaves a running node with what it last knew
of the file. The receipt describes the saved reads, so `thresh check` compares them with whatever has their path later.

**Test.** `a_file_that_cannot_be_looked_at_is_not_taken_to_be_gone`. Without the fix, the command exited with 0.

**Cost.** A command fails if a file whose reads are saved is on a mount that has gone stale.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
