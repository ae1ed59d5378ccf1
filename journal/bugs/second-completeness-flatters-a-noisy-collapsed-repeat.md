# The completeness without errors flatters a collapsed repeat whose errors are as frequent as its variants (open)

**Found by.** A developer, while mending [the same mistake where errors are rarer](evaluate-hid-the-missing-variants-of-a-young-repeat.md).

**How it showed.** In 4 of 24 young arrays, an assembly with one copy was 98% to 100% complete without errors, for a true 67% to 93%. They had 200 to 1,000 copies, and reads with 0.5% or 1% of errors.
Merqury's figure, of 44% to 63%, was as far too low, so the truth lay between the two. The warning gives both, and says that the second is too high if true variants are as rare as errors.

**Cause.** One error of such a repeat is in about as many reads as one copy of the genome, or in more. The variants then make no peak of their own, and are set apart with the errors.

**What was tried.** Looking for their peak mends only the repeats whose errors are rarer. Giving no second figure at all would bring back [a worse bug](evaluate-counts-errors-that-are-as-deep-as-the-genome.md). It is not shown that no fix is possible.

**Test.** [Its script](../../tests/known/figures/second-completeness-flatters-a-noisy-collapsed-repeat.py) is expected to fail.
