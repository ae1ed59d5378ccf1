# `--genome-size` did not keep three or four close subgenomes apart if they were heterozygous too

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/genome-size-does-not-settle-close-heterozygous-subgenomes`, three subgenomes are 1% apart and 0.5% heterozygous.
At 20x, their true size of 600 kb "fits no peak", and the contigs had 221 kb. They now have 571 kb.

**Cause.** The peaks of six or eight haplotypes run together, so no reading of the spectrum had the given size.

**Fix.** If no reading is within a quarter of the size, the size says how many subgenomes share the main peak, however badly that fits. A wrong size
is still refused if the peak has no variants, if their pairs share the reads as evenly as a diploid's do, or if it would take more than four
subgenomes. [The second sweep](../subgenomes-or-haplotypes.md#the-second-sweep) has the figures. A further peak in the mixture, for the
k-mers that all haplotypes but one have, was tried and settled no more.

**Test.** `a_given_size_keeps_close_heterozygous_subgenomes_apart_and_a_wrong_one_is_noticed`. Without the fix the size fitted no peak, and 35% was written.

**Cost.** Twice the true size of a heterozygous polyploid is more often taken at its word, as that of a diploid always was: each haplotype is then a subgenome.

**Independent check.** The fix was partial. In 1,000 other profiles, with repeats and uneven coverage, the true size still gave a wrong depth for 62 of 686 polyploids, most of them in silence. That has been
[partly mended](rough-size-miscounts-close-heterozygous-subgenomes.md). Three and four subgenomes made from rice, 0.8% and 1% apart and heterozygous, are now kept apart by 0.8, 1 and 1.25 times their size.
