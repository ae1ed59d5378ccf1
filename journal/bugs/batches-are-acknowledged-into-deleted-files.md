# Batches were acknowledged into files that had been deleted

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `disks/batches-are-acknowledged-into-deleted-files`: after a cleaner had emptied the nodes' folders, `submit`
went on printing `saved`.

**Cause.** An open file can be written and synced after its name has gone.

**Fix.** The sync of a file without a name fails, so the node takes no more batches and the team goes on without it. A batch that
is sent again has its file synced again.

**Test.** `a_file_of_batches_that_has_been_deleted_acknowledges_nothing`. Without the fix, the next batch was acknowledged.

**Cost.** One `fstat` for each sync.

**Independent check.** The reviewers' case acknowledges nothing. Its job fails at the pause limit, and `submit` then waits out
its own `--timeout`, as for any job that has gone. But [files that are no longer written to](deleted-batches-of-an-idle-job-go-unnoticed.md) were not noticed.
