# The chart of depth against GC was in counts of k-mers

**Found by.** An independent tester of the manual, a model.

**How it showed.** One copy lay at 15x in the chart, and at 36 in `contigs.tsv`.

**Cause.** Only the table scaled the counts.

**Fix.** The chart uses the same factor.

**Test.** None.

**Cost.** None.
