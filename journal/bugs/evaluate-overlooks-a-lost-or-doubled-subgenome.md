# `evaluate` overlooked a lost or doubled subgenome

**Found by.** An independent tester of the clients and of `evaluate`, a model, on `4d8eec97`.

**How it showed.** A hexaploid of 300 kb had a single-copy depth of 25, and its true size was given. An assembly without one subgenome got a depth of 33 and a size of 229 kb, and what it lacked was
called the other haplotype. One with a subgenome twice got 19 and 399 kb. So the reads seemed to confirm the wrong length.

**Cause.** The top of the peak was the mean of count over copies, for all k-mers with up to four copies in the assembly. What three subgenomes share had two copies or four, and pulled the mean into a valley of the spectrum.

**Fix.** Only the k-mers with the fewest copies are asked, as long as they are a tenth of the peak. Those are the ones whose number a lost or doubled subgenome leaves right.

Two other ways were worked through on paper. To divide each count by its nearest multiple of the depth has the same false top, since 75 is nearer to twice 33 than to thrice. A narrower fit for a given size mends nothing
without that option, and users are told that a quarter is close enough.

**Test.** `a_lost_or_doubled_subgenome_changes_neither_the_depth_nor_the_size`, on four samples 2% to 5% apart. Without the fix its first has a depth 24% too great.

**Cost.** None in time. `single_copy_depth` of a sound polyploid rests on fewer k-mers, and may differ in its last digits. Subgenomes so close that under a tenth of their k-mers are their own were not tried.
