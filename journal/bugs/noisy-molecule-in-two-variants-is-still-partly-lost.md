# A very deep and noisy molecule in two variants can still be partly lost (open)

**Found by.** A developer, while mending [the pieces of repeats](young-repeats-are-written-as-pieces-of-a-molecule.md).

**How it showed.** A molecule of 10 kb is read in two variants, at 4,000x and 2,000x with 0.5% errors, beside a genome at 12x. Only 79% of what both variants have is written. That was one of 30 samples.

**Cause.** Cleaning leaves so many errors that the molecule falls into over 7,000 pieces. Errors that are as deep as so thin a genome probably also pass for the flanks of a repeat, whose pieces are not written.

**What was tried.** [Writing the pieces](deep-molecule-in-two-variants-is-lost.md) by the spectrum alone wrote all of it, but also thousands of pieces of young repeats. What is left to try is to clean a molecule whose deep branch is split between two variants.

**Test.** [Its script](../../tests/known/figures/noisy-molecule-in-two-variants-is-still-partly-lost.py) is expected to fail.
