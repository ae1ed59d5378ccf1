# The leftovers of a cut move hid the kept reads of a finished job

**Found by.** An independent tester of the time limit, a model.

**How it showed.** A job with `--keep-state` was killed amid its move, and finished on other hosts. A later run on the first hosts took their old, partial folders, and failed with 75.

**Cause.** If a file was gone, any folder on the host won over OUT, however old it was.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). Nothing chooses between the two any more, and a job that has copies brings them up to date at every end.

**Test.** `reads_that_are_kept_after_a_cut_serve_on_any_hosts_and_for_any_command`.

**Cost.** See that entry.
