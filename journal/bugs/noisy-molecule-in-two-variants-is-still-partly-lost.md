# A very deep and noisy molecule in two variants was partly lost

**Found by.** A developer, while mending [the pieces of repeats](young-repeats-are-written-as-pieces-of-a-molecule.md).

**How it showed.** A molecule of 10 kb is read in two variants, at 4,000x and 2,000x with 0.5% errors, beside a genome at 12x. Only 79% of what both variants have was written. That was one of 30 samples.

**Cause.** Cleaning leaves so many errors that the molecule falls into over 7,000 pieces. Errors that are as deep as so thin a genome probably also passed for the flanks of a repeat, whose pieces b3e324bf did not write.

**Fix.** That commit [is undone](molecule-in-two-variants-is-lost-beside-repeats.md), so [the pieces are written](deep-molecule-in-two-variants-is-lost.md) by the spectrum alone.

**Test.** Its script failed with that commit and passes without it. `a_deep_molecule_in_two_variants_is_written_beside_a_genome_with_repeats` guards against the same rule.

**Cost.** Such a molecule gives thousands of short alternates.
