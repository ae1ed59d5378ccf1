# A job gave up while a client was restoring its lost batches

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/restoring-a-stream-is-cut-off-at-the-pause-limit`: "no progress" in mid-stream, on every retry.

**Cause.** A pause counted against `--pause-limit` whatever clients did meanwhile.

**Fix.** Each batch of a closed stream that a paused team saves starts the limit anew. Those of open streams do not, since no
pause is for want of them.

**Test.** `a_paused_job_waits_for_a_client_that_is_restoring_its_stream`. Without the fix, all six seeds failed with "no progress
for 150 s".

**Cost.** None.

**Independent check.** Three real nodes with a pause limit of 10 s waited for a pipe that took 25 s to restore
its batches, and succeeded.
