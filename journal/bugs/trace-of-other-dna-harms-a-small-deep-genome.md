# A trace of other DNA cut a small, deep genome, or lost part of it

**Found by.** A tester of [an earlier fix](genome-is-lost-under-the-errors-of-a-deep-molecule.md).

**How it showed.** A genome of 15 kb at 2,000x with 0.5% errors, with 2% of the reads from other DNA at 12x, was cut into up to seven pieces, beside a few false contigs. One in two variants lost a quarter. Both were whole before that fix.

**Cause.** That fix takes the other reads for the genome as soon as they have a peak. The deep genome is then treated as an organelle's molecule, and met two bugs of those.

**Fix.** The choice of the genome stays, since a bound on the share or the depth of the other reads would only be fitted to these samples. Both bugs are mended instead: [the pieces of two variants are written](deep-molecule-in-two-variants-is-lost.md), and
[chains of errors are removed](errors-of-a-deep-molecule-still-make-short-contigs.md). The genome was then one contig in all of 65 samples. One of them had a false contig of 200 bases, and [noisier reads can still cut it](noisy-deep-genome-is-still-cut-beside-other-dna.md).

**Test.** Without those fixes, `a_trace_of_other_dna_does_not_cut_a_small_deep_genome` gets two pieces and five false contigs.
