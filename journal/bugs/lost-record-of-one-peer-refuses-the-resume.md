# One peer that had lost its record refused the resuming of a job

**Found by.** An independent tester of the known limits, a model.

**How it showed.** A job with a closed stream asked for `--use-saved-pipes`, though it would have resumed had that peer lost its whole disk.

**Cause.** Only the record says which command began the job, and the leader refused if any node could not confirm the stream.

**Fix.** Such a node says that its record is lost. It then goes by another that has the job's manifest and record, if both have the OUT that they had. The manifest alone must not vouch: it does not say that the job has been replaced since.

**Test.** `a_peer_that_has_lost_its_record_goes_by_those_of_the_others`. `a_lost_record_lets_no_other_command_take_a_closed_stream` holds with and without the fix, and pins what is still refused.

**Cost.** One more flag in a node's greeting.
