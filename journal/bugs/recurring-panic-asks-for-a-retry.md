# A panic that recurs asked for a retry

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** By reading, and then with nodes that exit as a panic does: a local job ended with 75, "every node has
died 4 times", and never with the documented 101. A pipeline would run it again in vain.

**Cause.** The launcher did not look at how its nodes had died.

**Fix.** If a local job fails for want of nodes, and more than one of its processes has been restarted after a panic,
the command exits with 101.

**Test.** `a_panic_that_recurs_is_not_offered_for_a_retry`. Without the fix the code is 75.

**Cost.** None.

**Independent check.** Nodes were made to exit as a panic does, in writing a checkpoint, in reading a batch and in publishing. The command
gave 101 if all or two of three did so, and the same contigs if one did. It still gave 75 if they were killed instead.
