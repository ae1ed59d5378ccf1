# A diploid beside a contaminant was written twice (open in part)

**Found by.** A model, in a check of fresh awkward samples.

**How it showed.** Two of 48 samples, 0.4% and 0.6% heterozygous, had 2.4 times their length. Each had a contaminant at half of its depth. `4d8eec97` wrote both once.

**Cause.** The contaminant adds to the peak of the alleles, so the guess takes them for subgenomes. The graph used to refute that, until [a fix](duplicated-genome-is-called-diploid-and-misjoined.md) let long unitigs at just half of the depth confirm it.
The looser limits for tetraploids were suspected, but matter only for a contaminant at a quarter of the depth.

**Fix.** If the long unitigs have no partners, [the guess is made again without them](../arrays-and-contaminants.md#contaminants).

**Test.** `a_diploid_is_written_once_beside_a_contaminant_at_half_of_its_depth`.

**Cost.** Such a sample's graph is built twice, as it was by `4d8eec97`.

**Still open.** A thinly read contaminant has few long unitigs. One diploid of 1% in 60 such samples is still written twice.
