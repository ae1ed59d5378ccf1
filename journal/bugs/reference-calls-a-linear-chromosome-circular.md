# The reference called a linear chromosome circular (open in part)

**Found by.** An independent tester of the fixes of the rules, a model.

**How it showed.** Chromosomes ended in a duplication, which the pairs closed as a small circle. Long reads joined that to the rest. The contigs were equal, but only the reference's `contigs.tsv` had circles.

**Cause.** The reference gave a chain of pieces the shape of its first.

**Fix.** A piece keeps its shape only if it stands alone, as in the cluster.

**Test.** `a_small_circle_that_long_reads_join_to_a_chromosome_is_linear_in_the_reference_too`, which fails without the fix.

**Still open.** On the finder's sample, the cluster has 16 circles and the reference 17. That is not traced. No molecule of that sample is a circle.

**Cost.** None.
