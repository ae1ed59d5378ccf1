# A contaminant at nearly half of the genome's depth is counted as genome

**Found by.** A reviewer of the figures, and again [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep).

**How it showed.** Beside a genome of 300 kb at 20x, 150 kb of unrelated sequence at 9x gave an estimate of 402 kb, with no warning. If the sample was heterozygous too, the size could be over three
times too great, both haplotypes were written, and the true size then "fit no peak".

**Cause.** Foreign sequence was known only by a valley between it and the genome, which such a contaminant does not leave.

**What is fixed.** If a given size needs it, the contaminant is fitted as one more peak, and set apart. In [the fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep), wrong depths despite the true size fell from 38 to 3 of 200, though that was measured with the rule below.

**A fix that was undone.** Without a given size, that peak was set apart if it had a tenth of the reads and fitted far better. Wrong sizes without any doubt fell from 45 to 9 of 200.
But [clean genomes with uneven coverage lost up to half of their size](uneven-coverage-is-set-apart-as-a-contaminant.md), and real reads among them.

**What the contigs show.** If the long ones fall into two narrow groups of depth, and the thinner has 5% of the reads, a warning states the doubt, and gives the size without that group. Neither the estimate nor the contigs change.

Of 40 fresh diploids with a contaminant at 30% to 55% of their depth, 18 had no warning of it or of any doubt. The contigs show it in 17 of those. One is as it was, with 2.8 times its size. Of 13 that had only a doubt of their ploidy, 9 now have this one too.
The real pairs, 24 draws from them and 30 clean diploids have their old warnings, and their sizes to within 1%. So have 29 of 30 polyploids, and the other, which was collapsed in silence, draws the doubt.

**What the reads cannot decide.** A contaminant at half of the depth has the very reads of sequence that only one haplotype has. Setting every such group apart took a third off the size of 500 kb of the rice hybrid,
and over a third off that of two bacteria that are three times as deep at the origin and had few contigs.

**A second fix that was undone.** The group was left out of the size if it had five long contigs and under 46% of the depth. That gave six of those 18 their size to within a tenth, but it
[took a third off clean genomes of which a part is read thinly, and overruled their true size](true-size-is-overruled-by-thin-contigs.md).

**What is left to try.** The counts along the contigs could tell a contaminant from a gradient, though not from a replicon that is read thinly. And where a contaminant and the alleles are taken for one copy, both haplotypes are still written, mostly with
a warning that doubts the ploidy instead. That would take a second profile after the first round. Neither was built.

**Cost.** The doubt is also drawn by two of six samples of the rice hybrid, and by 5 of 18 bacteria that are three or four times as deep at the origin. Their sizes do not change.

**Fix.** The genome is now [measured in the graph](../measuring-afterwards.md), which replaces all that is described above. Long unitigs beyond a valley of depth that are not linked to the genome are left out, and a warning gives the size with them. That is a convention, since an unpaired chromosome has the same reads. The script's genome gets 101% of its size.

**Test.** `a_contaminant_at_nearly_half_of_the_depth_of_a_diploid_is_named_and_left_out_of_the_size`.

**Independent check** of the first fix that was undone. Of 10 fresh diploids with a contaminant at 35% to 50% of their depth, 3 were mended and none was worse, and one,
three and five nodes gave the same bytes. But clean genomes with uneven coverage are now called contaminated: 11 of 13 subsamples of the
real wheat pairs at 10x got 37% to 76% of their size, and 7 of 8 bacteria that are three or four times as deep at the origin got about half.
The old program had those right, so as it stands the fix does more harm than good.

**Independent check.** Real reads and simulated profiles kept their sizes and warnings, and small contaminants beside polyploids were named
more often. But clean genomes with a part at about two fifths of the depth, as under GC bias, are now said to be contaminated, and six of
ten such fell from about 93% of their size to between 59% and 70%. Their exact size then "fit no peak", so stating the doubt does good,
while leaving the thin contigs out of the size does more harm than good.

That rule has since been [undone](true-size-is-overruled-by-thin-contigs.md).
