# A homozygous chromosome is flagged as an organelle

**Found by.** An independent tester who followed the manual, a model.

**How it showed.** The manual's commands for a submission then dropped a quarter of the nucleus.

**Cause.** The median contig was taken for one copy, though a heterozygous one has only its own haplotype's reads.

**Fix.** The flags go by [the depth that purging has found](../hifi-truth.md#one-depth). A linear contig needs five copies, since haplotypes that are too far apart to be found can be four.

**Test.** `a_homozygous_chromosome_is_no_organelle`.

**Cost.** A linear piece of an organelle with under five copies is flagged `repeat`.
