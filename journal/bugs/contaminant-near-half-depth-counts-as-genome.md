# A contaminant at nearly half of the genome's depth is counted as genome (open)

**Found by.** A reviewer of the figures, and again [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep).

**How it showed.** Beside a genome of 300 kb at 20x, 150 kb of unrelated sequence at 9x gave an estimate of 402 kb, with no warning. If the sample was heterozygous too, the size could be over three
times too great, both haplotypes were written, and the true size then "fit no peak".

**Cause.** Foreign sequence was known only by a valley between it and the genome, which such a contaminant does not leave.

**What is fixed.** If a given size needs it, the contaminant is fitted as one more peak, and set apart. In [the fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep), wrong depths despite the true size fell from 38 to 3 of 200, though that was measured with the rule below.

**A fix that was undone.** Without a given size, that peak was set apart if it had a tenth of the reads and fitted far better. Wrong sizes without any doubt fell from 45 to 9 of 200.
But [clean genomes with uneven coverage lost up to half of their size](uneven-coverage-is-set-apart-as-a-contaminant.md), and real reads among them.

**What is left to try.** The spectrum cannot tell the two apart. The finished contigs might, since uneven coverage does not make long ones at another depth. But the profile is needed before there are any.

**Test.** [Its script](../../tests/known/figures/contaminant-near-half-depth-counts-as-genome.py) is expected to fail. `the_true_size_sets_apart_a_contaminant_whose_peak_runs_into_the_genomes` covers what is fixed.

**Independent check.** Of 10 fresh diploids with a contaminant at 35% to 50% of their depth, 3 were mended and none was worse, and one,
three and five nodes gave the same bytes. But clean genomes with uneven coverage are now called contaminated: 11 of 13 subsamples of the
real wheat pairs at 10x got 37% to 76% of their size, and 7 of 8 bacteria that are three or four times as deep at the origin got about half.
The old program had those right, so as it stands the fix does more harm than good.
