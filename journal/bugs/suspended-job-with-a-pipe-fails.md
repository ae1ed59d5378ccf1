# A job that read a pipe failed when it woke from a suspension

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** After Ctrl-Z for longer than `--pause-limit`, it failed at once, though nothing was lost
(`disks/suspended-job-with-a-pipe-fails`).

**Cause.** The client that submits the pipe measured its time-out on the clock, which went on while the client was
stopped.

**Fix.** Every client counts its time-out in ticks of a quarter of a second, and a stop of any length is one tick.

**Test.** `the_time_for_which_a_client_was_stopped_does_not_count`. Without the fix the client gave up at its first
failure.

**Cost.** A first attempt counts for 2 s at most, so a client whose first attempt hangs gives up a few seconds later
than it did.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
