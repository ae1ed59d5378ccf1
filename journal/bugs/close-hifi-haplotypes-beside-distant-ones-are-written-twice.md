# Close haplotypes beside distant and homozygous ones are written twice

**Found by.** An independent tester of the fixes, a model.

**How it showed.** 400 kb at 0.5% were in the contigs twice, beside 1 Mb that was homozygous and 900 kb at 3%. `b139379d` had caused that.

**Cause.** The distant haplotypes made the median depth that of half a copy.

**Fix.** If over 22% is as deep as both sides of the pairs, that is the depth of a copy. It is about where the earlier upper quartile had the line.

**Test.** `homozygous_chromosomes_tell_the_depth_of_a_copy_beside_distant_haplotypes`.

**Cost.** None was seen.
