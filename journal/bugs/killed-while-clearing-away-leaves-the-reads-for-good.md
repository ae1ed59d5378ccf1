# A job that was killed while it cleared its state away left its batches for good

**Found by.** The audit of what clients sent and got back.

**How it showed.** `histories/killed-while-clearing-away-leaves-the-reads-for-good`: a local job was killed once it had
deleted its manifests. The same command was refused, since OUT held a finished assembly, and the batches stayed.

**Cause.** Only a manifest linked the state to the assembly.

**Fix.** Success notes in each folder that it is spent before it deletes anything, and the note goes after the batches. A
local command that finds such a note of its own finishes the clearing, and succeeds if `check` would and no pipe is in
doubt. Any other job that needs the folder deletes it, however it was started. A node that starts in the folder takes the
note back.

**Test.** `a_command_that_is_killed_while_it_deletes_its_batches_succeeds_when_it_is_run_again`,
`a_command_that_was_killed_while_it_deleted_its_batches_does_not_succeed_with_other_reads` and
`the_next_job_deletes_what_a_success_was_killed_while_deleting`. Without the fix, the first was refused, and the others
left the state.

**Cost.** One more synced note for each node. A command that is killed after the last note has gone has no batches left,
and is refused like any other that has succeeded. Under `--peers` and `srun`, a half-deleted folder goes only with the next
job that uses it.

**Independent check.** It [did not hold](killed-clearing-of-a-job-with-a-new-out-is-not-finished.md) for a job that had been
resumed with another OUT. Otherwise it did. A job with a pipe was killed at the deletion of the pipe's note, a manifest, or a file of batches.
Each time, a command with another pipe was refused, one with `--use-saved-pipes`
succeeded, and no batch stayed. The sweeps in `saved_reads/sweeps.rs` now try every call.
