# A job failed at its pause limit while a slow pipe was bringing the batches that it lacked

**Found by.** An independent check of an earlier fix.

**How it showed.** By reading, in the check of [restoring from a pipe](pipe-with-lost-batches-cannot-be-supplied-again.md).
A node without its note of a pipe found the stream closed, and spooled all of the pipe before it sent any.

**Cause.** A paused job waits only for as long as batches keep coming.

**Fix.** While the job is paused, each batch is also sent as it is read. A closed stream counts no other reads than its
own, so this is safe before the pipe has been compared.

**Test.** `a_paused_job_waits_for_a_slow_pipe_of_which_no_note_is_left`. Without the fix, the job gave up half way through
the pipe.

**Cost.** Those batches may be sent twice.

**Independent check.** A local job that had lost all batches and notes, with a pause limit of 4 s, was restored under
`--use-saved-pipes` from a pipe that took 16 s. That is a neighbouring path. The node that spools was tried only by the
test.
