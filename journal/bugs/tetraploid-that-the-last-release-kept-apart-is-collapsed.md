# Uneven subgenomes are collapsed more often than by `4f0f696` (open)

**Found by.** An independent tester of the known limits, a model.

**How it showed.** Of 50 tetraploids that are 2% to 3% apart, 9 were collapsed, for 2.

**Cause.** There are three. The graph doubled a right guess, [as in a duplicated genome](duplicated-genome-is-called-diploid-and-misjoined.md). The thinner peak had to be higher than it often is. And alleles within the subgenomes hide that their differences crowd together.

**Fix.** The first is mended with that bug. The least height is 0.76 for 0.83; the rice hybrid has 0.65 to 0.69 at 25x to 60x. Many k-mers at a quarter of the depth now show subgenomes, if the coverage is even. A shoulder at a third shows three of them beside a contaminant.

**Test.** `two_subgenomes_stay_apart_if_they_differ_in_long_stretches_or_have_alleles_of_their_own` and `three_subgenomes_stay_apart_beside_a_contaminant_that_reaches_their_lowest_peak`, which fail with `4d8eec97`. The second and `the_true_size_finds_a_genome_that_is_a_mere_shoulder_of_the_peak_of_its_alleles` bring back two deleted tests, with reads in place of spectra. The old one also asked for a doubt and for the contaminant to be named, and neither is given.

**Cost.** A hybrid that is a little more heterozygous than that of rice is written twice.

**Still open.** **The goal is not met.** Of 100 fresh tetraploids, 25 are collapsed, for 18 by `4f0f696`. Six that only `4f0f696` keeps apart were looked at, and `4d8eec97` collapses them too. Each has 0.2% of alleles, a divergence of 1.26% to 1.42%, and a crowding of 1.4 to 1.65.
Asking `has_alleles_below` for a fifth instead of a third, and for a valley under 0.87, would keep all six by their figures. But `plant` at 1% with a slight GC bias comes close to those, so it needs a set of diploids first.

Three copies that differ in only a tenth of their length are still merged: `three_subgenomes_that_differ_in_only_a_tenth_are_expected_to_fail_to_stay_apart`. A lower limit for them would, by reading, triple a diploid beside a contaminant at a third of its depth.

[The script](../../tests/known/genomes/tetraploid-that-the-last-release-kept-apart-is-collapsed.py) is expected to fail.
