# Where a molecule at 10,000x or more has most of the reads, the completeness and the estimates are false (open)

**How it showed.** In `figures/very-deep-reads-give-false-figures`, a circle is read alone at 20,000x. `evaluate` calls it 2.2% complete, with a
warning. `assemble` writes it whole and gives a completeness of 0.0%, with none. In `figures/deep-molecule-with-most-reads-misleads-the-estimates`,
a circle at 10,000x has nine tenths of the reads. The nucleus of 88 kb at 40x is given 51 kb and 6.2x, so k is 37 and the N50 3.3 kb. Another
nucleus, of 220 kb, was given 4.97 Mb. There the warnings blame low coverage.

**Cause.** The molecule's errors recur and make a peak of their own, which the profile takes for the genome's.

**What was tried.** [The report](deep-molecule-is-lost.md) discounts the errors that the contigs show to be such, but the profile and k are
settled before there are contigs. [`evaluate`](evaluate-completeness-counts-errors-as-genome.md) warns if the assembly is far deeper than the
peak, and names the `--min-count` to give. It does not take that itself, since an organelle among a genome's reads looks the same.

**Test.** [Its script](../../tests/known/figures/very-deep-reads-give-false-figures.py) is expected to fail, and so is [a second](../../tests/known/figures/deep-molecule-with-most-reads-misleads-the-estimates.py).
