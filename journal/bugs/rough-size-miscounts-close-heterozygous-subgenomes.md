# A rough `--genome-size` miscounted subgenomes that are close and heterozygous

**Found by.** A developer, while mending other bugs.

**How it showed.** Three subgenomes of 200 kb are 0.5% apart and 0.5% heterozygous. Their true size gave 542 kb of contigs, and a size that is a fifth
too low gave 379 kb. Both now give 537 kb. Even with the true size, the depth of one copy could be up to 29% off, in silence.

**Cause.** The peaks run together, so [only the size said how many subgenomes there are](genome-size-does-not-settle-close-heterozygous-subgenomes.md), and a
size within a quarter can fit two numbers. Besides, the fits could lower the depth until the shared peak passed for one of repeats, which swelled each size that the given one was compared with.

**Fix.** Between two numbers that fit the size, the likelihood of how the pairs of variants share their reads decides. The fit of three or four copies
keeps its shared peak where it is, and two haplotypes have half the size of two subgenomes if the main fit has missed that peak. In [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep), a size
that is a fifth too low is wrong for 12 of 214 polyploids, against 29. [Those are open.](some-polyploids-are-still-miscounted.md)

Keeping only the numbers whose fit is nearly the best refused true sizes. Taking the greater number if the pairs are too uneven for two helped half as much with sizes that are too low, and not with those that are too high.

**Test.** Without the fix, `a_rough_size_counts_close_heterozygous_subgenomes` gets two subgenomes for three, and
`the_true_size_gives_the_true_depth_though_the_peaks_of_the_haplotypes_run_together` a size that is 23% too great.

**Cost.** With a given size, the profile of such a sample takes a few more fits, which are a fraction of a second.

**Independent check.** Ten fresh polyploids, 0.5% or 1% apart, were assembled with sizes that were 18% too low and 20% too high. One
hexaploid rose from 63% to 108% of its length, and none got worse. Four inbred subgenomes, 0.5% apart at 20x, gave 69% with either size, as
before.
