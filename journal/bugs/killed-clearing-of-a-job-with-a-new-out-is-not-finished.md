# A job that was resumed with another OUT, and killed while it cleared its state away, left its batches

**Found by.** A reviewer, in the independent check of [an earlier
fix](killed-while-clearing-away-leaves-the-reads-for-good.md).

**How it showed.** Kept state was used for a second OUT, and the command was killed once it had deleted a file of batches.
The same command was then refused, since OUT held a finished assembly, and the other batches stayed.

**Cause.** The note that a folder is spent still named the command that had begun the job, and only that one finished the
clearing.

**Fix.** It names the command that has succeeded.

**Test.** `so_does_a_command_that_had_resumed_its_job_with_another_out`. Without the fix, the command was refused.

**Cost.** None.

**Independent check.** Reading the change found no fault. Eight kills of such a command left no batches after it was run again, but none
fell between two deletions of batches.
