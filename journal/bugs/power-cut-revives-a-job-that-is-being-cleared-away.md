# A power cut could bring back the manifests of a finished job without its batches

**Found by.** An independent check of an earlier fix.

**How it showed.** By reading the code. No real power cut has shown it.

**Cause.** The manifests were deleted before the batches, but nothing made the disk keep that order. The same held for the record
of a lineage under `srun`.

**Fix.** The folder is synced after either has been deleted.

**Test.** `the_deletion_of_the_manifests_is_synced_before_any_batch_goes` traces the calls. Without the fix no sync comes between.
The sync of the record has no test of its own.

**Cost.** One more sync for each node at the end, and three under `srun`.

**Independent check.** In a trace of two tasks of `srun` with a stream, each deleted both manifests, synced its folder, and
only then deleted batches. The record of the lineage was not examined, and no real power cut was tried.
