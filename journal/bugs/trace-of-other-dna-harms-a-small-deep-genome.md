# A trace of other DNA can cut a small, deep genome (open)

**Found by.** A tester of [an earlier fix](genome-is-lost-under-the-errors-of-a-deep-molecule.md).

**How it showed.** A genome of 15 kb at 2,000x with 0.5% errors, with 2% of the reads from other DNA at 12x, is cut into up to seven pieces, beside a few false contigs. It was whole before that fix, and is without the other DNA or
with `--genome-size`. A genome in two variants also [lost a quarter](deep-molecule-in-two-variants-is-lost.md), which is mended.

**Cause.** That fix takes the other reads for the genome as soon as they have a peak. The deep genome is then cleaned as an organelle's molecule would be, and [chains of its errors](errors-of-a-deep-molecule-still-make-short-contigs.md) stay.

**What was tried.** The fix stays, since the bug that it mends is worse: that one lost nine tenths of a plant's nucleus. A bound on the share or the depth of
the other reads would part these two samples, but would only be fitted to them.

**Test.** [Its script](../../tests/known/figures/trace-of-other-dna-harms-a-small-deep-genome.py) is expected to fail.
