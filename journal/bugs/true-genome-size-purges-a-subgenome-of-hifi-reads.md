# The true genome size purges a subgenome of HiFi reads

**Found by.** An independent tester of the fixes, a model.

**How it showed.** Beside a contaminant, or with some heterozygous chromosomes, one of two subgenomes was wholly an alternate. `b139379d` had caused that.

**Cause.** Where the drafts exceeded the size, pairs with a third of it were haplotypes.

**Fix.** They need 55% of it, which two subgenomes cannot have. And purging them must leave 70% of the size at their depths. The second sample lost a subgenome without a size too. So if many pairs have half the depth of the usual ones, only they are haplotypes.

**Test.** `a_stated_size_keeps_both_subgenomes_beside_a_contaminant`, `a_few_heterozygous_chromosomes_show_the_others_to_be_subgenomes` and `a_stated_size_keeps_both_subgenomes_if_some_chromosomes_are_heterozygous`.

**Cost.** None was seen.
