# The assembly and the report each judged `--genome-size` by themselves

**Found by.** An independent tester of the manual, a model.

**How it showed.** A hexaploid that was given one subgenome's size lost a sixth of its bases, while the warning said that the size had been set aside. In `size-that-the-log-offers-is-then-rejected`, the size that the log had offered was used, was said to fit no peak, and drew advice that left 58% of the genome.

**Cause.** The assembly went by a rough size, and the report by one that was measured afterwards. Besides, a size could make haplotypes of three copies that are 3% apart, or choose the depth of a few long unitigs.

**Fix.** `UnitigDepths::copy_tenths` says whether the size fits, and one that does not changes nothing. The report says "fits no peak" only then, and keeps silent if the measured size agrees all the same. Three copies become haplotypes only up to 2% (at first [four too](true-size-of-an-autotetraploid-is-now-ignored.md)), and another genome must have a tenth of the size. A size that leaves under 62% of the k-mers in the contigs draws a warning; that warning has no test.

My first fix only silenced the report. The script passed, and the assembly was as bad as before.

**Test.** `a_given_size_changes_the_contigs_only_if_it_is_said_to_fit_and_a_rough_one_draws_no_advice`, which fails with `4d8eec97`.

**Cost.** A triploid of over 2% cannot be collapsed by its size.
