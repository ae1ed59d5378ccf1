# Part of a stretch at 6x was lost in a polyploid (open in part)

**Fixed** by [setting aside, and cleaning by the one test](../setting-aside.md). Over nine tenths are written, also from single reads. Pairs put over 82% into the contigs, and single reads over 70%.
The test is `most_of_the_thin_stretches_of_a_hexaploid_is_written`. The rest of this entry describes the rules before that.

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/thin-stretches-are-still-partly-lost`, 62% of a hexaploid's stretches at 6x in 40x was written, and the completeness was
98.2% for a true 96.7%. From single reads about 80% was written. The pairs of a haploid give 95%.

**Cause.** A small k cuts a polyploid into unitigs that are too short to be carried, and a great k has too few reads at 6x. Besides:

- A polyploid with few repeats passed for mostly unique, and got the smallest first k.
- The pieces that the last round made of a thin stretch were removed as islands, or left out as errors of a repeat.
- Single reads began at k=63.
- The completeness took a thin k-mer for an error if its homoeologue was in the contigs, and knew nothing of k-mers that were read once or never.

**What is fixed.** A genome with subgenomes gets the greater first k. An island of more than k k-mers stays, and so does a lone anchor that is too thin for an
error of a repeat. Single reads of a mostly unique genome begin at k=25. The completeness counts a thin k-mer whose variant is thin too, and allows for those that were hardly read.

| Stretches of 2 kb at 6x in 40x | Written before, % | Now |
|---|---|---|
| The script's hexaploid | 62 | **78** |
| A hexaploid with fewer repeats, two fresh seeds | 22, 23 | **81, 81** |
| The same from single reads | 34, 33 | **61, 63** |
| A haploid from single reads | 81, 85 | 99, 99 |

With 28% of a hexaploid thin, the completeness is 95.7% for a true 94.4%, where the old rule gave 98.3%. With `-k 103` it is 82.5% for 82.6%, against 88.0%.

**What was tried for the rest.** Both ways to more make false joins in `inbred_plant`, whose floor is 2.9 cuts a Mb, and which has 2.6.

| Rounds | Written, % | Cuts a Mb in `inbred_plant` |
|---|---|---|
| 57 and 103, as now | 81 | 2.6 |
| 63 and 103 | 86 | 3.1 |
| 51, 77 and 103, the first two with a threshold of 2; 40% more time | 90 | 3.8 |

A threshold of 2 in the last round gave 85%. Sparing the weak branches beside thin ones gave nothing.

**The second attempt** followed the thin k-mers through the last round. Most of the lost ones were in its graph, in pieces of at most k k-mers. Three rules each dropped those, so that relaxing any one gained
nothing: the removal of islands, the filter of likely errors, and the rule for lone anchors. All three now spare a piece that is too rare to be solid, and beside which nothing is deep. Pairs then extend it.

| Four fresh hexaploids | Written before, % | Now |
|---|---|---|
| From pairs | 83, 79, 81, 79 | **85, 82, 82, 82** |
| From single reads | 70, 62, 59, 58 | **77, 71, 69, 69** |

The script's gives 79%. `inbred_plant` keeps its 2.6 cuts a Mb, and the eight assemblies have 94 inexact contigs for 89. Much of what is still lost is in pieces under `--min-contig-len`.
Sparing solid pieces too gave 85% from pairs, but wrote errors as contigs in three tests. These were tried on top of that, and not kept:

| Change | Written, % | Why not |
|---|---|---|
| A round at 79 between the two | 87 to 90 | A quarter to two thirds more contigs switch between subgenomes, and `inbred_plant` has 2.8 cuts a Mb |
| The same with a threshold of 2, and sparing weak branches beside thin ones | 90 to 94 | It has 3.4 |
| Only that sparing | 1 more | It would spare errors beside alleles too |
| Letting short thin anchors cross dips, or bridges end at any k-mer | 1 more, each | Too little for a rule |

**The third attempt** asked whether the pieces under `--min-contig-len` could be written as alternates, and whether a smaller k should come first. In three fresh hexaploids, 95% to 97% of the thin 31-mers were read twice.

| Change | Written, % | Inexact contigs |
|---|---|---|
| None | 82, 77, 82 | 13, 11, 14 |
| Writing pieces of any length, which makes 18 times as many contigs | 85, 79, 85 | 13, 11, 14 |
| Rounds at 31, 57 and 103 | 82, 75, 79 | 19, 20, 18 |
| Single reads, as they are and with pieces of any length | 68, 65, 70 and 75, 70, 74 | 14, 11, 13 and 15, 12, 13 |

Neither was kept. Every way that is known to reach nine tenths makes more false joins, which is worse than a loss that the completeness shows. No fix is left to try, though it is not shown that there is none.

**Test.** Without the fixes,
`most_of_the_thin_stretches_of_a_hexaploid_is_written` found 29%, `thin_stretches_are_written_from_single_reads` 79%, and
`the_completeness_shows_thin_kmers_whose_homoeologues_are_in_the_contigs` was given 88.8% for 85.3%.
Without the second attempt, the first of those finds 80% from pairs and 65% from single reads, where it now demands 82% and 70%.

**Cost.** A contig can switch between subgenomes in a thin stretch, and more such contigs are now written: 11 and 19 were inexact in those two hexaploids, against 6 and 5.
The completeness of `noisy` is 0.4 points too low, and that of PAO1 falls from 98.7% to 98.2%. For single reads, `spectrum.tsv` and lookups are often at k=25.

**Changed tests.** `the_series_follows_read_length_and_coverage` pins the first k of single reads, and now has 25 in three rows.

**Independent check** of the first fixes. Four fresh hexaploids gave 79% to 83% from pairs and 58% to 70% from single reads, as the table says. The changed test is as strict: it compares the same six series exactly, the
later rounds are unchanged, and the two rows at low coverage still pin 63. It no longer shows that the first k follows the read length, which reads of 100 bases showed by 47, so a row for those at 6x has been added.

**Independent check.** In three fresh hexaploids, the share of the k-mers that only a stretch at 6x has stayed at 55% from pairs, rose from
50% to 59% from single reads, and from 26% to 28% with 0.8% errors. There was one more inexact contig among them, and none more in six other
samples with up to 1% errors. By reading, the changed test is stricter than before.

**A fourth attempt** set aside every unitig of at least k k-mers that is no error of a deeper branch, however few its reads are or on how few strands. Eight awkward samples lost as many k-mers as before, 11 in a million, and 185 alleles for 198. Their alternates had 1,239 false k-mers for 1,003, so it was not kept.
