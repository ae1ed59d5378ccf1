# Batches that a job read from its backups were never put back into OUT

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** OUT was rolled back, and the job of `srun` resumed from its backups. With `--keep-state`, its success then deleted the only copy of a stream. Without, the next wipe of the scratch space did.

**Cause.** The store counted a backup's earlier files as its own, so it saw no copy lacking.

**Fix.** Such a file says that it lies outside the node's folder. The first sync treats it like one that a cleaner has deleted, and saves in the folder whatever only that file holds.
To copy whole files back would miss damage within one, or write all batches twice.

**Test.** `what_only_the_backups_hold_is_put_back_into_out`.

**Cost.** A resumed node writes the bindings of its streams once more.
