# Some polyploids that are contaminated, thin or very uneven were still miscounted

**Fixed** by [checking the guess against the graph](../early-guess.md), which replaced the profile that is described here. What short reads cannot decide is [a limit](../../docs/genome.md#what-short-reads-cannot-decide).

**Found by.** A developer, in [the third sweep](../subgenomes-or-haplotypes.md#the-third-sweep) and while reviewing what is not promised.

**How it showed.** Three subgenomes that are 2.3% apart, very unevenly, are written as one beside a contaminant, with the warning of doubt. In [the fourth sweep](../subgenomes-or-haplotypes.md#the-fourth-sweep), 5 of 400
polyploids had three or four subgenomes from 2% on and were collapsed so. Ten had a wrong size that the profile did not doubt. The true size gave a wrong depth for 7, and 3 more had no peak at all. Each of those ten was read at 10x to 20x, and unevenly.

**Cause.** Differences that crowd together make no pairs, so they are set apart together with the contaminant. At 10x, a few hundred pairs of variants do not tell three subgenomes from four, and the fit of four can slide by a fifth.

**What was tried.** [Three](very-uneven-subgenomes-are-collapsed.md) [earlier](rough-size-miscounts-close-heterozygous-subgenomes.md) [fixes](heterozygous-polyploids-are-miscounted-despite-their-size.md) each mended about half.
Asking less crowding of three or four copies mended none of the 400, and wrote 2 more of 150 triploids and autotetraploids several times. Letting any count compete once the estimate is 15% from the given size
mended 4 with the true size, but spoilt over 20 with sizes that were a fifth off.

**What the fifth attempt fixed.** Its rules were made on the profiles of about a thousand samples, and these figures are of others, though one rule was narrowed after they had been seen. They had up to 60% repeats, 10x to 40x for each subgenome, and a depth that varies by up to 30% within a few kilobases.

- Beside a contaminant that reached their lowest peak, only the pairs were believed about how far three or four copies differ. Now their k-mers count too, and the doubt is stated. The hexaploid above has 99% of its k-mers in the contigs, for 75%, as with its true size.
- With uneven coverage, a genome can be a mere shoulder of the peak that its alleles or a contaminant make, and its true size then "fit no peak". Now it is looked for at the depth that the size implies.

| Fresh samples | Before | Now |
|---|---|---|
| Of 500 polyploids, three or four subgenomes from 2% on are collapsed | 11 | 4 |
| Their size is wrong, with a doubt | 147 | 137 |
| It is wrong without one, except for two subgenomes under 1.4% apart | 26 | 26 |
| The depth is wrong although the true size was given | 12 | 12 |
| The same of 100 diploids | 2 | 0 |
| The same of 100 triploids and autotetraploids beside a contaminant | 18 | 10 |

In a last sweep, after which nothing was changed, the first rule mended only 2 of 400 polyploids, and 10 stayed collapsed. The true size gave a wrong depth for 10 of them before and now, for 1 of 150 diploids instead of 3,
and for 10 of 150 contaminated triploids and autotetraploids instead of 17. No sample was worse with its true size, or with 0.8 times that.

Five of the 500 polyploids had no peak, which a warning says, and which a size does not change. In three whose contigs the first rule changed, the inexact ones fell from 709 kb to 29 kb.
The real pairs, 24 draws from them and six samples of the rice hybrid have the same contigs as before.

**What else it tried.**

| Change | What it gave |
|---|---|
| Keeping the given peak whenever the fit has slid to two thirds of it | Of 300 polyploids, the true size gave a wrong depth for 3 instead of 5, but for 7 and 7 of 300 others. Without a size it spoilt 4 of those and mended as many |
| Letting the depth that the size implies compete with any estimate that is a third from it | With 0.8 times their size, 4 more of 300 polyploids were collapsed |
| Holding the fit of four copies to 1.12 times its guess; allowing three times the k-mers for each pair | The true size settled no more polyploids |
| Taking in the deeper part of a contaminant as the subgenomes' own | 28 of 500 were collapsed, for 30, which the first rule betters |
| Stating a doubt if long contigs lie between the depths of two and three copies | Nothing for the script's hexaploid. Its haplotypes are written apart, so no long contig has the depth of a subgenome |

**What is left.** Where the true size leaves a polyploid's depth wrong, that is mostly by a quarter to a third, with 10x to 15x or very uneven coverage. The estimate is then about as near to the size as a rough size is allowed to be, so it is kept.
A size could always settle it only if it were taken as exact, which would spoil every sample whose size is rough or whose organelles are many. No further rule for the spectrum is known.
One fix is left to try, and was not built: to profile again from the depths of a first round's unitigs, which [show two peaks that the spectrum runs together](contaminant-near-half-depth-counts-as-genome.md). By the last row, it would not mend all.

**Cost.** Of 400 triploids and autotetraploids beside a contaminant, 4 more have all of their haplotypes written, with the warning of doubt. That loses no sequence, which collapsing subgenomes does. Half of a polyploid's true size is believed for 249 of 300, against 230.

**Test.** `three_subgenomes_stay_apart_beside_a_contaminant_that_reaches_their_lowest_peak` and `the_true_size_finds_a_genome_that_is_a_mere_shoulder_of_the_peak_of_its_alleles` fail without these fixes.
The hexaploid whose size was still wrong without a doubt is now in `a_hexaploid_is_counted_though_its_alleles_and_a_contaminant_outnumber_its_other_kmers`.

**Independent check.** In 70 fresh samples of one to four copies, with and without a contaminant, no contig changed unless a wrong size was
given, and no polyploid was mended either. With a half or three fifths of their true size, three hexaploids that used to stay apart were
collapsed, and no longer drew the warning that the size fits no peak. From two thirds of the true size on nothing changed, and one, three
and five nodes gave the reference's bytes.
