# One leftover folder revived a job that had finished

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A job succeeded without one node, and the next job of the same name adopted that node's manifest. It exited with 0 on the last sample's contigs and deleted its own
batches (`coordination/next-sample-exits-0-with-the-last-samples-contigs`), assembled a lane that no command named (`coordination/reads-that-no-command-names-are-assembled`), or refused the
next sample (`coordination/node-that-misses-the-end-blocks-the-next-job`).

**Cause.** Success left no trace, so a node that had finished looked like one that had lost its disk. And the id in a receipt did not depend on what the streams were closed with.

**Fix.** A node of `--peers` [records](../one-record.md) a success before it deletes anything, and deletes that record too once all nodes are
[known to have heard](../../crates/cluster/src/control/ending.rs). It tells each leader of its records, and their jobs are never adopted. Half of a receipt's id now stands for the closings. A node that
was away at the closing goes by the other half, but never takes the assembly that its own command is to replace for its success.

**Test.** `the_folder_of_a_node_that_missed_the_end_does_not_revive_the_job` and, in the simulator, `a_finished_job_is_not_revived_by_a_node_that_missed_its_end`: without the records,
the next job has the closing of the last. `a_node_without_a_leader_does_not_take_the_assembly_that_it_is_to_replace_for_its_success` deletes the records, and without the rest of the fix its node exits with 0.
The simulator demands of every seed that a leftover manifest is matched by a record, and that a job without a fault leaves none.
`successive_jobs_leftovers_and_strangers_keep_every_promise` draws whole series of jobs, and 27 of its 100 seeds fail if leaders ignore the records.

**Cost.** If a node may have missed the end, an empty file stays in the others' state folders. A member that falls silent at the very end delays the others' exit by up to the time-out of a link.

**Changed tests.** The copy of the independent checker allows that one empty file after a fault, where it allowed no file at all.

**Independent check.** [A kill between deleting the record and deleting the manifest](record-of-the-end-is-deleted-before-the-manifest.md) still revived the job, and is fixed.
The checker's allowance is as narrow as the record needs: an empty file of that name, and only after a fault. It does ease the promise that success leaves no state, by that file.
