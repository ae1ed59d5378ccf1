# A much duplicated inbred genome was taken for a diploid

**Found by.** An independent tester of the contigs, a model.

**How it showed.** It got 71% of its size, and chromosomes were joined through the duplications.

**Cause.** The [check of the guess](../early-guess.md), which `4f0f696` did not have, ignored the long unitigs as a contaminant's, and doubled a right guess.

**Fix.** A guess stands if the long unitigs have its depth, and that is just half of the depth that the graph would choose. None of 15 fresh samples has a false join. Nor has `4f0f696` in the 12 of them that it was given.

**Test.** `a_much_duplicated_inbred_genome_is_not_taken_for_a_diploid`, which fails with `4d8eec97`.

**Cost.** A contaminant with more k-mers than the genome, at 0.44 to 0.56 of its depth, is no longer found out. Nor was [a smaller one](diploid-beside-a-contaminant-is-written-twice.md), which has since been mended.
