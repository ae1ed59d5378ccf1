# A trace of other DNA can cut a small, deep genome, or lose part of it (open)

**Found by.** A tester of [an earlier fix](genome-is-lost-under-the-errors-of-a-deep-molecule.md).

**How it showed.** A genome of 15 kb is read in two variants at 700x each, with 4% of the reads from other DNA at 15x. Only 76% of it is written, and no warning says so.
One variant at 2,000x with 0.5% errors is cut into up to seven pieces, beside a few false contigs. Both were whole before that fix, and are without the other DNA. The second is
also whole with `--genome-size`.

**Cause.** That fix takes the other reads for the genome as soon as they have a peak. The deep genome is then cleaned as an organelle's molecule would be.

**What was tried.** Nothing yet. The fix stays, since the bug that it mends is worse: that one lost nine tenths of a plant's nucleus. A bound on the share or the depth of
the other reads would part these two samples, but would only be fitted to them.

**Test.** [Its script](../../tests/known/figures/trace-of-other-dna-harms-a-small-deep-genome.py) is expected to fail.
