# BAM with repeated names passes or fails by its order

**Found by.** Two independent testers, both models.

**How it showed.** One repeated pair stopped `count` and `--single`. Two runs passed after `samtools cat` and failed after `samtools merge`.

**Cause.** Namesakes were refused if they happened to wait at the same time, and were paired at random otherwise.

**Fix.** The positions of both mates are part of a read's key. Reads that still cannot be told apart are single, and the log counts them. A lone pair whose positions disagree meets among the leftovers, as numbered mates do. A tester of this fix, a model, found namesakes paired where a span ended among them. So in a span with such neighbours, its first and last name go to the leftovers.

**Test.** `whatever_samtools_writes_is_read`, `namesakes_that_nothing_tells_apart_are_single_wherever_the_spans_end`.

**Cost.** Files with stale positions of mates give other batches than before, with the same pairs.
