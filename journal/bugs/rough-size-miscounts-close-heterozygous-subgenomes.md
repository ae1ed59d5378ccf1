# A rough `--genome-size` can miscount subgenomes that are close and heterozygous (open)

**How it showed.** Three subgenomes of 200 kb are 0.5% apart and 0.5% heterozygous. Their true size gives 542 kb of contigs, and a size that is a fifth
too low gives 379 kb, with a warning that the contigs add up to too little. Three other such samples gave as much with either size.

**Cause.** The peaks run together, so [only the size says how many subgenomes there are](genome-size-does-not-settle-close-heterozygous-subgenomes.md). It is nearer to two than to three.

**What was tried.** Keeping only the numbers of subgenomes whose fit is nearly the best helped no more in [the sweep](../subgenomes-or-haplotypes.md#the-second-sweep), and refused true sizes.
Taking the greater number, where two are within a quarter of the size, has not been tried.

**Test.** [Its script](../../tests/known/figures/rough-size-miscounts-close-heterozygous-subgenomes.py) is expected to fail.
