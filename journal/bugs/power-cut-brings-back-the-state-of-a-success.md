# A power cut soon after a success brought its saved reads back

**Found by.** The audit of what clients sent and got back.

**How it showed.** `histories/power-cut-brings-back-the-state-of-a-success`: the next job moved into those folders, and on
its own success set them aside for good, with its reads, since no manifest accounted for the older batches.

**Cause.** Only the deletion of the manifests was synced.

**Fix.** A node's folder is synced before its mark goes, and its parent afterwards. So is the state folder, or its parent.

**Test.** `all_that_success_deletes_is_synced_before_the_command_ends`. Without the fix, no sync followed those deletions.

**Cost.** Two more syncs of folders for each node, and one for the job. A power cut in the midst of the clearing is
[like a kill](killed-while-clearing-away-leaves-the-reads-for-good.md).

**Independent check.** In a trace of two tasks of `srun` with a stream, a node's folder was synced before its mark went, and
the parent of every removed folder afterwards, up to OUT and the host's scratch folder. No real power cut was tried.
