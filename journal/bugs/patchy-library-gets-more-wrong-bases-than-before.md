# A patchy library gets more wrong bases than from `4f0f696` (open in part)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** A PCR library of log-normal depth had 37 cuts a Mb, for 20.

**Cause.** In one wide peak, the occurrences are most at 1.5 times the depth of most k-mers. The guess took that for the peak of both haplotypes. So k rose from about 75 to 95, and an inbred genome was collapsed.

**Fix.** Unless the k-mers have a peak there, the guess asks that the supposed alleles take a greater share at a greater k. The three samples went from 24, 42 and 43 cuts to 24, 24 and 28, where `4f0f696` has 21, 15 and 22.

**Test.** `the_thinner_half_of_a_patchy_library_is_not_taken_for_alleles`, which fails with `4d8eec97`.

**A second cause.** The threshold of the last round had fallen from 3 to 2, so a duplicated error could carry a unitig over a dip. It is 3 again for an inbred sample in which most k-mers that were read twice are errors. [The trials](../limits-on-fresh-samples.md#the-threshold-of-the-last-round) have the figures.
`errors_that_pcr_has_duplicated_seldom_get_into_the_contigs` finds 91 wrong 31-mers, and 308 without the fix.

| Ten fresh samples each: covered / exact auNG / cuts a Mb | With that fix | `4f0f696` |
|---|---|---|
| Patchy | 89.7 / 6,046 / 19.0 | 90.7 / 6,752 / 27.9 |
| Even | 95.9 / 15,713 / 2.4 | 95.9 / 15,496 / 1.0 |

**Cost.** Such a sample has true k-mers that were read twice only where they are carried or bridge a gap.

**Still open.** The even library has not met its goal: three samples fell from 3.9 cuts to 2.2, and what is left was not traced. A heterozygous PCR library keeps the threshold of 2.
The patchy one covers a point less. Most of that is in short anchors that are too thin to be written alone, and writing them quadruples the cuts of wheat with deep families.
