# An array of telomeric units within a chromosome breaks it

**Found by.** An independent tester of the fixes to chromosomes, a model.

**How it showed.** Contigs that end in such an array of 10 to 100 kb stayed apart, from `72c9541d` on.

**Cause.** An end with a telomere needed 0.7 of the gain of a true join, which no join across an array has.

**Fix.** It needs closer contacts than two telomeres have.

**Test.** `a_chromosome_is_joined_across_an_array_of_telomeric_units`.

**Cost.** None.

**What is left.** The tester's sample of six chromosomes gives seven scaffolds, where it gave 11 or 12. So one such array still breaks its chromosome.
