# Kept reads were not found after a time limit

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** An assembly with `--keep-state` met its limit once, and succeeded. `evaluate` with the same `--state-dir` was refused, and advised to remove the folder that had the only copy.

**Cause.** Only a command with the same OUT followed the move.

**Fix.** [The stop only copies](../copies-at-the-time-limit.md). `Found::all` looks for copies wherever it finds a job's record.

**Test.** `reads_that_are_kept_after_a_cut_serve_on_any_hosts_and_for_any_command`.

**Cost.** See that entry.
