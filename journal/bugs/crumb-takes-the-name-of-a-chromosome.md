# A crumb takes the name of a chromosome

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** A contig of 3 kb was named `chr2`, since the rest of the relative's `chr2` lay in another chromosome.

**Cause.** A name needed a share of the scaffold, and none of the guide.

**Fix.** It needs a tenth of the guide too.

**Test.** `a_crumb_does_not_take_the_name_of_a_chromosome`.

**Cost.** None.
