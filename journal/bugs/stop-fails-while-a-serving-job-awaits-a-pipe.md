# `stop` could not end a serving job that waited for a pipe to be compared

**Found by.** A tester of the clients.

**How it showed.** The node of a pipe had lost its disk, and the job was resumed with a pipe that stalled. `stop` failed at its timeout, and ended nothing.

**Cause.** A serving job ends without its contigs only if it is waiting. An open stream counted as that, but a pipe that is being compared did not.

**Fix.** Both count.

**Test.** `a_serving_job_can_be_stopped_while_it_waits_for_a_pipe_that_is_being_compared`.

**Independent check.** The original case passed. By reading only, a pipe no longer counts as awaited once it has been compared, so a later
`stop` still waits for the contigs.
