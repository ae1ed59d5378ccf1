# A diploid is written twice beside a contaminant, sex chromosomes or distant haplotypes

**Found by.** Three independent testers, all models.

**How it showed.** Both haplotypes were in the contigs, with no warning. The true `--genome-size` changed nothing.

**Cause.** The pairs had to be 35% of all drafts, whatever the depths of the others.

**Fix.** They are compared only with what has their own depth or twice that, and the latter speaks for them. A stated size can now decide either way.

**Test.** `a_diploid_with_sex_chromosomes_and_homozygous_stretches_is_written_once`, `a_stated_size_purges_close_haplotypes_beside_distant_ones` and `floors::outbred_and_contaminant`.

**Cost.** None.
