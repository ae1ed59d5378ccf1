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

**A third cause.** A pile counted two duplicates of PCR as one only if they were equal. One misread base let them confirm the error that they share. Reads of one strand that begin and end at the same places now count once.
`duplicates_do_not_confirm_each_other_though_one_is_misread` asks the rule itself.

| Ten further samples each | Now | `a13c4aef` | `4f0f696` |
|---|---|---|---|
| Patchy | 89.8 / 6,111 / 17.5 | 89.8 / 5,479 / 20.6 | 90.6 / 6,713 / 28.3 |
| Its misjoins, and those with 5 kb on both sides | 33, 5 | 28, 4 | 11, 0 |
| Even | 96.0 / 16,360 / 2.3 | 96.0 / 16,330 / 2.3 | 96.0 / 16,302 / 1.0 |

| Tried on four samples | What it gave |
|---|---|
| Overlapping mates count once in a pile too | No change in the even library |
| A lone short anchor needs 60% of the depth for 88%, and 40% for 60% | Patchy covers 0.3 points more, of the 0.5 that it lacks |
| The threshold of 2 again | Patchy covers no more, with 26 cuts for 21 |

**Still open.** The even library has not met its goal. Of nine cuts that were traced, four are wrong bases within 60 of an anchor's open end, and five lie in repeats. A heterozygous PCR library keeps the threshold of 2.
The patchy one has three times as many misjoins as with `4f0f696`, which were not traced, and covers a point less. Most of that is in short anchors that are too thin to be written alone, and writing them quadruples the cuts of wheat with deep families.
