# A contaminant at nearly half of the genome's depth is counted as genome (open)

**Found by.** A reviewer of the figures, and again [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep).

**How it showed.** Beside a genome of 300 kb at 20x, 150 kb of unrelated sequence at 9x gives an estimate of 402 kb, with no warning. In the sweep, all five diploids with a wrong size had a contaminant at 40% of their depth.
If the sample is thin and heterozygous too, the size can be nearly three times too great, and the true one then "fits no peak".

**Cause.** Foreign sequence is known by a valley between it and the genome, which such a contaminant does not leave. At exactly half of the depth it has the reads of sequence that only one haplotype has, but at other depths it does not.

**What was tried.** Nothing yet. The peak at half of the depth could be fitted without the limit that the pairs of alleles set, but [uneven coverage also makes such a peak](../right-peak.md), so real samples would draw false warnings.

**Test.** [Its script](../../tests/known/figures/contaminant-near-half-depth-counts-as-genome.py) is expected to fail.
