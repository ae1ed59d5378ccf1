# A pipe could not restore its lost batches if its own node had lost its disk

**Found by.** An independent check of an earlier fix.

**How it showed.** In the check of [the fix for lost batches of a pipe](pipe-with-lost-batches-cannot-be-supplied-again.md). Two of three
nodes of `--peers` lost their folders, and one of them read the pipe. The same command was refused, and told to add `--use-saved-pipes`.
With that option a pipe was never read, and the pause said to leave the option out.

**Cause.** That node's note of the pipe was gone, and only a pipe that had been compared with its note could be sent again.

**Fix.** Under `--use-saved-pipes` the pipe is read after all if the job pauses before it has all of its reads. The closed stream refuses
other reads. The case above now succeeds, with a pipe that takes 25 s and a pause limit of 10 s.

**Test.** `a_pipe_that_is_vouched_for_restores_lost_batches_but_only_with_the_same_reads`. Without the fix, the command with the right
reads failed.

**Cost.** None.

**Independent check.** With every batch deleted, the right reads restored a local job. Other reads, and a part of the
right ones, gave 75 and no contigs. If the notes were deleted too, [other reads blocked the right
ones](wrong-pipe-blocks-the-restoring-of-a-closed-stream.md).
