# Some contaminants near half of the genome's depth are still counted as genome (open)

**Found by.** A developer, in [the fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep).

**How it showed.** Of 200 diploids with a contaminant at 30% to 55% of their depth, 9 have a wrong size that the profile does not doubt, and 3 a wrong depth although their size is given.

**Cause.** From 55% of the depth on, one wide peak fits nearly as well as two, and uneven coverage makes such a peak. Beside 1% of heterozygosity, the contaminant and the alleles together outweigh the genome's peak, and the fit can miss that.

**What was tried.** [The fix](contaminant-near-half-depth-counts-as-genome.md) mends four fifths. Trusting a second guess at the genome's peak without further checks mended three more of 300, but gave a false contaminant to 46 of 300 clean diploids.
What is left to try is to judge by the finished contigs, since uneven coverage does not make long ones at another depth.

**Test.** [Its script](../../tests/known/figures/some-contaminants-near-half-depth-are-still-missed.py) is expected to fail.
