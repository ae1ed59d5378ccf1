# Some polyploids that are heterozygous, thin or very uneven are still miscounted (open)

**Found by.** A developer, in [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep) and while reviewing what is not promised.

**How it showed.** Three subgenomes that are 2.3% apart, very unevenly, and 0.8% heterozygous are written as one, with the warning of doubt. That happened to 2 of the sweep's 140 samples with three or four subgenomes.
The true size gave a wrong depth for 7 of its 214 polyploids, and one that is a fifth too low for 12. All 7 were read at 10x, were contaminated or had GC bias. One tetraploid in 1,000 samples, 3% apart and read at 10x, was collapsed with
the doubt only in the log.

**Cause.** Differences that crowd together cannot all be counted, so they measure under 1.4%. At 10x, a few hundred pairs of variants do not tell three subgenomes from four. Unlike two subgenomes,
these samples have not been shown to have the reads of one that thresh promises to write once.

**What was tried.** [Two](very-uneven-subgenomes-are-collapsed.md) [fixes](rough-size-miscounts-close-heterozygous-subgenomes.md) each mended about half. Keeping all copies whenever there are three or more would write every triploid and
autotetraploid several times, against the guide.

**Test.** [Its script](../../tests/known/figures/some-polyploids-are-still-miscounted.py) is expected to fail.
