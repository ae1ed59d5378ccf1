# A diploid beside a contaminant was written twice (open in part)

**Found by.** A model, in a check of fresh awkward samples.

**How it showed.** Two of 48 samples, 0.4% and 0.6% heterozygous, had 2.4 times their length. Each had a contaminant at half of its depth. `4d8eec97` wrote both once.

**Cause.** The contaminant adds to the peak of the alleles, so the guess takes them for subgenomes. The graph used to refute that, until [a fix](duplicated-genome-is-called-diploid-and-misjoined.md) let long unitigs at just half of the depth confirm it.
The looser limits for tetraploids were suspected, but matter only for a contaminant at a quarter of the depth.

**Fix.** If the long unitigs have no partners, [the guess is made again without them](../arrays-and-contaminants.md#contaminants).

**Test.** `a_diploid_is_written_once_beside_a_contaminant_at_half_of_its_depth`.

**Cost.** Such a sample's graph is built twice, as it was by `4d8eec97`.

**Still open.** A thinly read contaminant has few long unitigs. One diploid of 1% in 60 such samples is still written twice.

An independent tester of the answers, a model, found that a contaminant as large as the genome has a diploid of 0.5% written twice too. `4d8eec97` wrote it once. A suspect may have at most 0.6 of the genome's size.
A limit of 1.2 mends that sample, and changes none of 76 tetraploids and contaminated diploids. But three inbred genomes with duplications of 100 kb between flanks of 25 kb then lose a third of their sequence and get 422 false joins, as they did from `4d8eec97`. Their unique flanks are as long, as deep and as many as that contaminant's unitigs.

**A second fix.** Flanks end side by side, where the duplication begins. The limit now applies only if one end in a hundred of the long unitigs has a partner, however long they are.
`a_diploid_is_written_once_beside_a_contaminant_of_its_own_size` fails without that, and `the_long_flanks_of_duplications_are_not_taken_for_a_contaminant` guards the other side.

Its cost is that subgenomes 0.5% apart beside a large unrelated chromosome are merged, in three of a tester's four samples. Their reads are those of a diploid or a triploid beside a contaminant.

**What that leaves.** It helps only if the contaminant has hardly any repeats. In 1.5 Mb of three real genomes of *Klebsiella*, 9% to 24% of the ends have a partner, and in thinly read duplicated genomes 6% to 58%.
Counting only long partners, with a line at a tenth of the ends, mends all three diploids beside *Klebsiella*. But it merges 14 of 30 much duplicated genomes for 12, with 117 more false joins. The rule as it is merges 22 of 60, as before.

**A third fix.** Partners are gone. [The check now follows the links](../two-genomes.md), and a contaminant is what is not connected to the genome, whatever repeats it has.
`a_diploid_is_written_once_beside_a_contaminant_with_repeats_at_half_of_its_depth` fails without that. A thinly read contaminant still has too few long unitigs.

**A fourth fix.** A contaminant at a quarter of the depth [no longer passes for alleles](../chains-arrays-and-strains.md#a-contaminant-at-a-quarter-of-the-depth), however short its unitigs are.
`a_contaminant_at_a_quarter_of_the_depth_does_not_pass_for_the_alleles_of_subgenomes` holds that.
