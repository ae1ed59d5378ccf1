# A purged haplotype leads a contig into another chromosome

**Found by.** An independent tester of the layout, a model.

**How it showed.** 7 of 10 pairs of chromosomes were joined through a repeat of 20 kb.

**Cause.** An arc was followed once its rivals had been purged, whatever they had been purged for.

**Fix.** Each rival must meet the way that is taken, or run alongside it for longer than a read. [The journal](../hifi-truth.md#links-after-purging) has four stricter rules that failed.

**Test.** `a_purged_haplotype_leads_no_contig_through_a_fork`.

**Cost.** About 3% of the auNGA at a heterozygosity of 0.04%.
