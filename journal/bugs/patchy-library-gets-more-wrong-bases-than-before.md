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

**A fourth cause.** The false joins were traced, and nine of thirteen were forks at which an end had chosen an allele. The inbred sample passed for heterozygous, since thinly read variants of repeats have the length and the depth of alleles.
But alleles part from each other, and such a variant from a far deeper branch. A third of their ends must now lie at forks of one copy. The share is 0.06 to 0.15 in these samples, and at least 0.75 in all heterozygous ones among 150, also of real reads.
`the_variants_of_repeats_in_a_patchy_library_are_not_taken_for_alleles` fails without that.

**A fifth cause.** The bubbles of PCR's errors were then no longer merged away, and the test of the second cause found 181 wrong 31-mers, where it allows 150. In a pile, the two overlapping mates of one fragment made a fork beside any number of true reads. Three reads now outvote two, in the samples that have the threshold of 3.
At first they did so in all, which took a hexaploid with strong GC bias from 6.5 cuts a Mb to 7.6, since two reads there are often a subgenome's.
`two_reads_make_no_fork_beside_three_if_errors_come_twice` asks the rule itself.

| Six patchy samples of 3 Mb | Covered | Exact auNG | Cuts a Mb | False joins |
|---|---|---|---|---|
| `4f0f696` | 90.3 | 6,778 | 30.5 | 6 |
| Before these two fixes | 89.9 | 6,276 | 17.4 | 13 |
| Alleles only where they are found, as in a mostly inbred line | 89.8 | 6,251 | 22.1 | 10 |
| No alleles | 90.0 | 6,108 | 18.5 | 4 |
| **That, and three reads outvote two** | **90.0** | **6,126** | **17.7** | **4** |
| That, and one read refutes two | 89.9 | 6,051 | 18.3 | 4 |
| A round at k=43 for the piles, as `4f0f696` had, before the two fixes | 90.2 | 6,930 | 39.9 | 22 |

**Still open.** The patchy library covers 0.2 to 0.8 points less than with `4f0f696`, which has nearly twice its cuts. A heterozygous PCR library keeps the threshold of 2.
The even library has 2.9 cuts a Mb for 0.9, in six samples. The change behind that is the rebuilt cleaning of 50139cd7, which spares a branch unless another has four times its count, where twice was enough.
An error of PCR in two overlapping mates and their duplicates has a count of 4, on both strands. Most such cuts are single wrong bases near an end of a contig, or in a repeat.

| Tried on the even library | Cuts a Mb |
|---|---|
| Twice is enough for a thin branch, in the round at k=25 | 2.2 |
| That in the last round too | 2.2 |
| That, and no variant of a repeat is spared; it covers 0.2 points less | 2.2 |
| Bridges of up to 128 k-mers, as `4f0f696` had | 2.9 |

Four fresh samples of each kind give 2.0 cuts a Mb for 1.2 in the even library, and 90.1% covered for 90.8% in the patchy one, with 18 cuts for 28. Letting twice be enough only for a branch of up to six reads beside one of a single copy changes neither.
Of the even library's 17 places with a cut, 15 lie within 420 bases of a contig's end, where extensions write the bases. Asking more reads of those would cover less, of which the patchy library has too little already.

The first trial in the table would need a round to know that it fills gaps in a mostly unique genome, and mends only a third of the difference. Two further samples have 1.7 and 1.7 cuts a Mb, for 3.0 and 1.4 with `4f0f696`. [The script](../../tests/known/genomes/even-pcr-library-gets-wrong-bases.py) is expected to fail.
