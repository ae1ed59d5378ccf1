# Three faults of the fixes for kept reads and late nodes

**Found by.** An independent tester of those fixes, a model.

**How it showed.**
1. An OUT with kept reads was renamed and used again. That put its record into the old path, where the next sample's job was then refused as finished.
2. An interrupted job of files was run again with `--keep-state`. Its first folders stayed in the scratch space for good.
3. A second submission of a forced, serving job was refused, and `check` then rejected the first one's result.

**Cause.** The first two came with [saving kept reads in OUT](../where-srun-saves-reads.md): they now move with it, and the task no longer looked into its scratch space.
The third came when [a node stopped taking back marks that it had not made](late-node-deletes-the-final-assembly-from-a-shared-out.md).

**Fix.** Another OUT counts as a job's home only while it has the job's record. A task gives up the jobs in a scratch folder that it does not use. A job that still serves its result takes any mark back at its success.

**Test.** `kept_reads_whose_out_has_been_renamed_put_nothing_at_its_old_path`, `a_job_that_is_run_again_to_be_kept_leaves_nothing_in_the_scratch_space`, `a_forced_command_that_a_serving_job_keeps_out_does_not_spoil_its_result`.

**Cost.** Such a job of files reads them again.
