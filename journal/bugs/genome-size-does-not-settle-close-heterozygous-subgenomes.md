# `--genome-size` does not keep three or four close subgenomes apart if they are heterozygous too (open)

**How it showed.** In `figures/genome-size-does-not-settle-close-heterozygous-subgenomes`, three subgenomes are 1% apart and 0.5% heterozygous.
At 20x, their true size of 600 kb "fits no peak", and the contigs have 221 kb. So it was at 0.5% apart, at 20x and 30x.

**Cause.** The peaks of six or eight haplotypes run together, so no reading of the spectrum has the given size.

**What was tried.** [The fix](uneven-subgenomes-collapsed-silently.md) fits two, three and four copies below the fullest peak, and offers each
reading to the given size. In [the sweep](../subgenomes-or-haplotypes.md#the-sweep) that settled 23 of 30 such samples, against 9 before.
No attempt to take the depth from the given size alone, where no reading fits, is recorded.

**Test.** [Its script](../../tests/known/figures/genome-size-does-not-settle-close-heterozygous-subgenomes.py) is expected to fail.
