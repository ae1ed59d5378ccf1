# Saved reads were open to all where modes are fixed

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** On a mount that shows 644 and 755, a job with a `--secret-file` elsewhere succeeded, and another user read its batches.

**Cause.** thresh asked for mode 700, and checked only that others could not write.

**Fix.** A node's folder is closed, and looked at again. If others can still enter it, and no closed folder of the user's is above it, it is removed and the
job is refused. A folder that already has a job's files stays in use, since what an earlier release has saved must still open.

**Test.** `no_reads_are_saved_where_others_could_read_them`.

**Cost.** A new job on such a mount needs another `--state-dir`. Without `--secret-file` it always did.
