# An upgraded job takes a cut file for a stream that has not begun (open)

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** `4d8eec97` began a job of two streams, and took the first. After the upgrade, the second was given an interleaved file whose last read had no mate. It was assembled, with exit 0. A new job refuses that file.

**Cause.** A job has one set of rules for reading, so that a client can send again what an earlier release has taken. They also apply to a stream of which nothing is saved.

**What is left to try.** Each stream could have its own rules. No fix was tried. The job reads the file as `4d8eec97` would have.

**Test.** This case has none. Its line in the known issues has expected failures for other cuts.
