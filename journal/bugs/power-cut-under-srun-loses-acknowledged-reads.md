# Notes that were never synced came back empty, and stranded the acknowledged batches

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `slurm/power-cut-under-srun-loses-acknowledged-reads` and
`slurm/full-quota-under-srun-loses-acknowledged-reads` emptied `lineage.json`, and
`slurm/power-cut-strands-a-local-jobs-acknowledged-reads` emptied `inputs.json`.

**Cause.** A note was renamed into place without a sync, which also hid the error that NFS gives at `close`. The lineage
was written again by every attempt, and seeded the manifests' checksum.

**Fix.** A note is synced before it gets its name, and its folder afterwards. So are the names of a new state folder and
of a folder that is moved. An equal lineage is not written again, and seeds nothing. If every `inputs.json` is damaged,
the folders give the number of nodes.

**Test.** `a_job_of_srun_resumes_after_a_power_cut` and `a_local_job_resumes_with_all_of_its_nodes_after_a_power_cut`
empty every file that was never synced. Without the fix the first loses its stream, and the second its note.

**Cost.** A few more syncs for each node at the start.

**Independent check.** The three scripts hold, and so did [a sweep of power cuts](one-failed-listing-discards-acknowledged-batches.md).
Damage to every manifest [still lost the batches](success-deletes-batches-whose-manifests-are-damaged.md), which is fixed.
