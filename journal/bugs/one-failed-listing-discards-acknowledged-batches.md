# One failed listing of the state folder had acknowledged batches deleted

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `state/one-failed-listing-discards-acknowledged-batches`: after one EIO a job forgot its number of
nodes, or that it had saved reads, and started afresh.

**Cause.** Errors of listing a folder and of reading a note were taken for absence.

**Fix.** They end the command. A folder's files are deleted in an order that leaves no manifest or note of a pipe
without its batches, and the mark stays if the listing fails.

**Test.** `an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_usable` makes each listing, sync,
rename and deletion of a command fail in turn, and cuts the power at each. Without the fix the saved pipe is gone.

**Cost.** None.

**Independent check.** The reviewers' script holds. A job of three nodes with a closed stream was also resumed and finished under `--peers` and as tasks of
`srun`, with an error on all nodes, or a power cut, at each listing, sync, rename and deletion in turn. After each of nearly 500 such faults
OUT had the right contigs, or the same command gave them without the closed stream being sent again. The power cuts emptied unsynced
files, and did not undo changes to folders. That sweep is not among the tests.
