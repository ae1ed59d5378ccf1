# Equal HiFi reads falsify the depth

**Found by.** A model that tried public reports about other assemblers on thresh.

**How it showed.** 2,000 reads of an amplicon gave a depth of 400. A file with each read twice gave twice the coverage, and no `low-coverage`.

**Cause.** Equal reads are one with their number as its weight. Thinning dropped that like any other, and the coverage went by the weights.

**Fix.** A read that stands for an eighth of its place is not thinned. The coverage is divided by the mean number of copies, of which up to three count.

**Test.** `equal_reads_count_for_the_depth_of_a_thinned_molecule` and `reads_that_are_given_twice_do_not_hide_low_coverage`.

**Cost.** None.
