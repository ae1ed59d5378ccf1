# Other reads blocked the restoring of a closed stream that had lost every batch

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [restoring from a
pipe](pipe-cannot-restore-once-its-own-node-has-lost-its-disk.md)
(`histories/wrong-pipe-blocks-the-restoring-of-a-closed-stream`). Every node lost its batches and its note of the pipe,
and kept its manifest. A command with `--use-saved-pipes` and other reads failed, as it should. Then so did the one with
the right reads, with 75.

**Cause.** Only the checksum of the whole stream was left, so the batches of both samples were saved. Neither was bound.
The list of digests tells such versions apart, and `submit` sends it as it closes the stream. A pipe that restored a stream
did not.

**Fix.** It closes the stream again. The list is taken only if it has the stream's checksum. The new test still failed now
and then, since a client did not send the list of a closed stream again if it had named an epoch that was over. It now
offers it to the present team.

**Test.** `other_reads_do_not_keep_a_pipe_from_restoring_a_stream_that_has_lost_every_batch`. Without the fix, the right
reads failed at the pause limit. So did the job of `a_client_that_has_missed_an_epoch_still_brings_a_closed_stream_its_list`.

**Cost.** Closing a stream again can take 4 s longer, if the job has just ended or has no whole team.

**Independent check.** The script that showed the bug holds. So did the case with both pipes slowed to four times the pause
limit: the wrong reads failed, and the right ones gave the reference's contigs.
