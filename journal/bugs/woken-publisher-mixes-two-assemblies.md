# A publisher that wakes mixes two assemblies

**Found by.** An independent tester of recovery, a model.

**How it showed.** A host was paused as it published, and woke after the others had succeeded. It exited with 0, with the old contigs beside the new manifest.

**Cause.** Its program went on with its swap, while the same process began another to remove the old assembly. That one had epoch 0, and so fenced nobody off.

**Fix.** It has the last of all epochs. A lock within the process would have missed a second node of the same host.

**Test.** `a_publisher_that_wakes_while_the_old_assembly_is_removed_mixes_nothing`.

**Cost.** None.
