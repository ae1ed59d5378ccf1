# A resume fails if most nodes take longer than the pause limit to check their batches (open)

**How it showed.** On a slow disk, a node whose folder was empty gave up for want of a leader, in every attempt.

**Cause.** A node answers nobody until it has read its batches, and the launcher takes any child's failure for the
job's.

**What was tried.** Nothing yet. A node should answer that it is still checking, and that should count as progress.
Until then, a greater `--pause-limit` gets past it.

**Test.** [Its script](../../tests/known/disks/resume-fails-while-nodes-check-their-batches.py) is expected to fail.
