# One failed listing of the state folder had acknowledged batches deleted

**How it showed.** `state/one-failed-listing-discards-acknowledged-batches`: after one EIO a job forgot its number of
nodes, or that it had saved reads, and started afresh.

**Cause.** Errors of listing a folder and of reading a note were taken for absence.

**Fix.** They end the command. A folder's files are deleted in an order that leaves no manifest or note of a pipe
without its batches, and the mark stays if the listing fails.

**Test.** `an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_usable` makes each listing, sync,
rename and deletion of a command fail in turn, and cuts the power at each. Without the fix the saved pipe is gone.

**Cost.** None.
