# Uneven subgenomes were collapsed more often than by `4f0f696` (open in part)

**Found by.** An independent tester of the known limits, a model.

**How it showed.** Of 50 tetraploids that are 2% to 3% apart, 9 were collapsed, for 2.

**Cause.** There are three. The graph doubled a right guess, [as in a duplicated genome](duplicated-genome-is-called-diploid-and-misjoined.md). The thinner peak had to be higher than it often is. And alleles within the subgenomes hide that their differences crowd together.

**Fix.** The first is mended with that bug. The least height is 0.76 for 0.83; the rice hybrid has 0.65 to 0.69 at 25x to 60x. Many k-mers at a quarter of the depth now show subgenomes, if the coverage is even. A shoulder at a third shows three of them beside a contaminant.

**Test.** `two_subgenomes_stay_apart_if_they_differ_in_long_stretches_or_have_alleles_of_their_own` and `three_subgenomes_stay_apart_beside_a_contaminant_that_reaches_their_lowest_peak`, which fail with `4d8eec97`. The second and `the_true_size_finds_a_genome_that_is_a_mere_shoulder_of_the_peak_of_its_alleles` bring back two deleted tests, with reads in place of spectra. The old one also asked for a doubt and for the contaminant to be named, and neither is given.

**Cost.** A hybrid that is a little more heterozygous than that of rice is written twice.

**A second fix.** That left 25 of 100 collapsed, for 18 by `4f0f696`, which had counted alleles in pairs of k-mers. Those that only it kept apart had 0.2% of alleles, too few for the rule. [With new limits](../limits-on-fresh-samples.md#uneven-tetraploids), 6 of another 100 are collapsed, for 10 before and 8 by `4f0f696`.
`two_subgenomes_stay_apart_if_their_own_alleles_are_few` fails without them. In turn, about one more in a hundred awkward samples is written twice, each beside a contaminant.

**Still open.** Two subgenomes that share as much as a hybrid's haplotypes are merged, since [their reads are the same](unevenly-heterozygous-diploid-is-written-twice.md).

Three copies that differ in only a tenth of their length are still merged: `three_subgenomes_that_differ_in_only_a_tenth_are_expected_to_fail_to_stay_apart`. A lower limit for them would, by reading, triple a diploid beside a contaminant at a third of its depth.

[The script](../../tests/known/genomes/tetraploid-that-the-last-release-kept-apart-is-collapsed.py) is expected to fail.
