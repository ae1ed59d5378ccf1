# Reads from `head` are refused under `pipefail` (open)

**Found by.** An independent tester of the reads, a model, at `a13c4aef`.

**How it showed.** Such a subsample was refused, and the advised `| cat` did not help. `4d8eec97` reads it.

**Cause.** The subshell exits with 141, which counts as a failed writer.

**Test.** None yet.
