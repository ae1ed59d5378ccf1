# Thin sequence of a haploid is taken for an allele

**Found by.** An independent tester of pairs, a model.

**How it showed.** Plasmids at 0.2 to 0.6 of the chromosome's depth that share an insertion element with it were only in `alternates.fa`. In a growing culture, R B R near the terminus was written as R. Two copies of a duplicate at 0.5 to 0.7 were merged, and a contig of *K. pneumoniae* MGH 78578 passed from one plasmid into another.

**Cause.** Alleles were looked for in every mostly unique genome, though its graph showed none. Any two branches that meet again were then alleles, and a loop always meets. A fork also refused its faint neighbours, which made them alternates at any length. Bubbles needed only low odds, against the depth of the whole genome.

**Fix.** [Withdrawn](../undoing-risky-joins.md#alleles). Forks are alleles, and refuse a neighbour, only where the graph shows heterozygosity. Elsewhere a bubble is merged only beside a flank of 8,000 k-mers, which a duplicate seldom has. That leaves one switch, `collapses`, of two.

**Test.** The first three tests of `made_up/copies.rs`, which fail with `714e4fe5`.

**Cost.** None on real reads. The long pieces of a distant second strain are contigs again, as with `a0476b4d`. Such genomes no longer take the steps that find routes.
