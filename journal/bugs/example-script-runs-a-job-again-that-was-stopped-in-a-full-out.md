# The example script ran a job again that had been stopped in a full OUT

**Found by.** An independent tester of operations, a model.

**How it showed.** `stop` exited with 0, the user made room, and the next attempt replaced the old assembly.

**Cause.** The note of the stop could not be written, and that was only a warning.

**Fix.** On a full disk, each line of the note becomes the name of a file, which needs no block.

**Test.** `a_stop_is_noted_in_an_out_that_is_full`.

**Cost.** None.

**Limits.** If no file at all can be made in OUT, there is still only the warning. No next attempt can start there either, unless room is made in the seconds between.
