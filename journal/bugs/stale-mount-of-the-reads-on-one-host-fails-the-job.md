# A stale mount of the reads on one peer fails the job (open)

**Found by.** An independent tester of the clients and of read errors, a model.

**How it showed.** Three peers named one file, which gave ESTALE on one host as its node started. That node exited with 1, and the sound ones waited for it and exited with 75. If the mount failed a moment later, all succeeded.

**Cause.** By reading, a starting node ends at any error of an input but a missing file, before it has joined and named its reads.

**What was tried.** Nothing. The node could join, and leave the reading to the others.

**Test.** [The script](../../tests/known/inputs/stale-mount-of-the-reads-on-one-host-fails-the-job.py) is expected to fail.
