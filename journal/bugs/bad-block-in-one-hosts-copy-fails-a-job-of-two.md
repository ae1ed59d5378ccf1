# A bad block in one host's copy fails a job of two

**Found by.** An independent tester of the clients, a model.

**How it showed.** The host failed to compare its copy in every team, and both exited with 75.

**Cause.** Only reading noted the place of a failure, and comparing did not.

**Fix.** Comparing does too, so that host no longer counts as seeing the file.

**Test.** Only the finder's script.

**Cost.** None.
