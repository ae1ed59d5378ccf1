# Two haplotypes in one file hide each other

**Found by.** It was a known limit.

**How it showed.** With two haplotypes of 15 Mb, Hi-C was called another sample at 0.05% and 0.1% apart, and left 40 pieces at 0.2%. At 0.4% and 0.8% it gave 13 for 12 chromosomes, with none mixed. A relative lays both into one chromosome.

**Cause.** Nothing counted the seeds that the contigs have twice.

**Fix.** If those have five times the sites of the unique ones, no evidence is used, and `both-haplotypes` says why. So it is if they have more sites, and a relative would get one and a half times its length. Hi-C of another variety still passes for that of the sample.

**Test.** `contigs_that_have_both_haplotypes_are_refused`.

**Cost.** One pass over each table of seeds.
