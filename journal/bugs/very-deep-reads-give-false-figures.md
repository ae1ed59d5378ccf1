# Where a molecule at 10,000x or more had most of the reads, the completeness and the estimates were false

**The further sampling passes that are described here are gone.** [The graph now checks the guess](../early-guess.md).

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/very-deep-reads-give-false-figures`, a circle is read alone at 20,000x. `evaluate` called it 2.2% complete, and
`assemble` 0.0%. In `figures/deep-molecule-with-most-reads-misleads-the-estimates`, a circle at 10,000x has nine tenths of the reads. The nucleus of
88 kb at 40x was given 51 kb and 6.2x, so k was 37 and the N50 3.3 kb. The same gave a genome of 5 kb at 20,000x "a coverage of 11x" at `9a3407d`.

**Cause.** The molecule's errors recur and make a peak of their own, which the profile took for the genome's. The molecule itself was left out of the sample from about 18,000x on.

**Fix.** If a quarter of the sample is very deep, a pass counts marks in all reads, which tells the reads of small, deep molecules from the others. The genome is
profiled from a sample of the others. If there are next to none, the molecule is the genome, and its errors are counted as singletons. `evaluate` has no sample, but it
knows the errors' peak by its having 3k k-mers for each of the molecule's.

On fresh seeds, with 0.2% errors unless the row says otherwise:

| Sample | Coverage before | Now | Size now |
|---|---|---|---|
| 90 kb and 216 kb at 40x, beside 10,000x | 6, 6 | 40, 40 | 86 kb, 208 kb |
| 90 kb at 15x beside 20,000x, and at 40x beside 50,000x | 14, 36 | 15, 40 | 85 kb, 87 kb |
| 90 kb at 40x beside 6,000x, with 1% errors | 16 | 40 | 88 kb |
| 5 kb alone at 20,000x | 19,763, and 0% complete | 19,887, and 100% | 5,028 |
| 600 kb at 3x beside 10,000x | 49 | None, with the warning that there is no peak | None |

**Test.** `a_genome_is_profiled_though_a_deep_molecule_has_nine_tenths_of_the_reads` found the warning of 6.2x without the fix, and
`a_very_deep_molecule_that_is_read_alone_is_complete_by_evaluation` a completeness of 0. Both also evaluate the true sequences, as does
`evaluate_knows_the_errors_of_a_noisy_molecule_and_warns_if_they_are_as_deep_as_the_genome`.

**Cost.** One more pass over the reads and a table of up to 4 MB on each node, if a quarter of the sample is very deep and there are under 34 Gb of reads. One or two more if it is a molecule's.
A first version always sent the largest table, and small jobs on the simulator's thinnest links then took too long.
The completeness of `assemble` is then that of the genome without the molecule. `plan` still takes one sample. Where the errors' peak and the
genome's coincide, `evaluate` [could not part them](evaluate-counts-errors-that-are-as-deep-as-the-genome.md).

**Independent check.** In eight other samples, with reads of 100 to 250 bases, uneven errors, two molecules or a heterozygous nucleus, the coverage was within 5%. So was the
size, except for a circle of 6 kb with an inverted repeat. Its contigs are too short to be taken for an organelle's, so 120 kb were given as 2 Mb, with a warning that the contigs add up to too little. That has [an entry of its own](molecule-in-pieces-counts-towards-the-size.md).
`evaluate` failed where errors are uneven, or at 50,000x with 1% errors, [which has since been mended](evaluate-counts-errors-that-are-as-deep-as-the-genome.md).
