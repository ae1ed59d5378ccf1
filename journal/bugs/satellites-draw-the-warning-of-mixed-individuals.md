# Satellites draw the warning of mixed individuals

**Found by.** A developer, a model, among the ordinary samples.

**How it showed.** An inbred hexaploid of 20 Mb with a fifth in satellites drew `mixed-individuals`.

**Cause.** The sample of k-mers leaves out the deepest ones. So an error of a satellite was compared with another rare variant of that satellite, and passed for a minor variant of one copy. All 29 minor variants were of that kind.

**Fix.** A k-mer counts only if it resembles at most four places in the contigs. That leaves none of the 29.

**Test.** `the_errors_of_a_satellite_are_no_second_individual`. The sample itself is too large for a test, and smaller ones did not show it.

**Cost.** A byte for each sampled k-mer, in a reduction that was already made.
