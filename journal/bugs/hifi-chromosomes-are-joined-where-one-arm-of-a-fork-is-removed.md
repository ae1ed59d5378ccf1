# Two chromosomes are joined where one arm of a fork is removed

**Found by.** An independent tester of HiFi, a model.

**How it showed.** 13 of 24 shared repeats of 50 kb gave a contig of two chromosomes, in a diploid with homozygous arms.

**Cause.** `remove_unanchored` cut a heterozygous arm off the repeat, and the other arm was then the only way on.

**Fix.** A fork that is left with one way loses that too.

**Test.** `homozygous_arms_of_two_chromosomes_are_not_joined_through_a_repeat`.

**Cost.** Contigs end at such repeats.
