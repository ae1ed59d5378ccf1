# A patchy library gets more wrong bases than from `4f0f696` (open)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** A PCR library of log-normal depth had 37 cuts a Mb, for 20.

**Cause.** In one wide peak, the occurrences are most at 1.5 times the depth of most k-mers. The guess took that for the peak of both haplotypes. So k rose from about 75 to 95, and an inbred genome was collapsed.

**Fix.** Unless the k-mers have a peak there, the guess asks that the supposed alleles take a greater share at a greater k. The three samples went from 24, 42 and 43 cuts to 24, 24 and 28, where `4f0f696` has 21, 15 and 22.

**Test.** `the_thinner_half_of_a_patchy_library_is_not_taken_for_alleles`, which fails with `4d8eec97`.

**Cost.** Three fresh samples have 28.0 cuts and cover 89.4%. `4d8eec97` has 34.0 and 89.9%, and `4f0f696` 26.6 and 90.7%.

**Still open.** **The goal is not met.** The other change is the threshold of the last round, which was 3 and is now 2. With 3, a PCR library of even depth had 2.0 cuts for 4.4, and the patchy ones 23 for 28 when nothing was collapsed. It was not taken, since its effect on thin stretches was not measured. Forbidding the collapse alone raised the cuts from 25 to 28, against my guess.

