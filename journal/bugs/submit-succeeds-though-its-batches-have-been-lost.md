# `submit` succeeded though some of its batches were on no disk

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** Two of five hosts were lost in mid-stream. `submit` closed the stream and exited with 0, while 7 of 96 batches were gone.

**Cause.** A closing did not ask whether the team still held the earlier batches.

**Fix.** Each member says what it holds when it takes the list of digests. The client waits while second copies are being restored. If a batch has
none, it closes the stream, so that the job takes back unfit holders, and fails unless the batch is found within its time-out.

**Test.** `a_closing_fails_while_batches_of_its_stream_are_on_no_disk` fails in all 6 seeds without the fix.

**Cost.** A bit for each batch in each answer.
