# Kept reads cannot be evaluated after `--long-reads`

**Found by.** An independent tester of the manual, a model.

**How it showed.** Every form of the documented `evaluate` was refused.

**Cause.** The role of long reads was compared as part of the input, and `evaluate` cannot give it.

**Fix.** A command that only counts k-mers treats all reads alike, so it takes the role as it was saved.

**Test.** `kept_long_reads_are_evaluated_and_counted_like_any_others`.

**Cost.** None.
