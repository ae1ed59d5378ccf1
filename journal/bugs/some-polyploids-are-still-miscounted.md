# Some polyploids that are contaminated, thin or very uneven are still miscounted (open)

**Found by.** A developer, in [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep) and while reviewing what is not promised.

**How it showed.** Three subgenomes that are 2.3% apart, very unevenly, are written as one beside a contaminant, with the warning of doubt. In [the fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep), 5 of 400
polyploids had three or four subgenomes from 2% on and were collapsed so. Ten had a wrong size that the profile did not doubt. The true size gave a wrong depth for 7, and 3 more had no peak at all. Each of those ten was read at 10x to 20x, and unevenly.

**Cause.** Differences that crowd together make no pairs, so they are set apart together with the contaminant. At 10x, a few hundred pairs of variants do not tell three subgenomes from four, and the fit of four can slide by a fifth.

**What was tried.** [Three](very-uneven-subgenomes-are-collapsed.md) [earlier](rough-size-miscounts-close-heterozygous-subgenomes.md) [fixes](heterozygous-polyploids-are-miscounted-despite-their-size.md) each mended about half.
Asking less crowding of three or four copies mended none of the 400, and wrote 2 more of 150 triploids and autotetraploids several times. Letting any count compete once the estimate is 15% from the given size
mended 4 with the true size, but spoilt over 20 with sizes that were a fifth off.

**Test.** [Its script](../../tests/known/figures/some-polyploids-are-still-miscounted.py) is expected to fail.
