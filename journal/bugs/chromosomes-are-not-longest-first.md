# The chromosomes of Hi-C are not longest first

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** `thresh_scf1` was shorter than `thresh_scf2`.

**Cause.** They were sorted before their gaps were known.

**Fix.** They are sorted once they are laid out.

**Test.** `the_chromosomes_of_hic_are_longest_first_with_their_gaps`.

**Cost.** None.
