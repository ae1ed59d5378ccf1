# The median insert of a genome in very few contigs is off

**Found by.** An independent tester of the manual's promises, a model.

**How it showed.** Inserts of 550 ± 130 bases, of a genome of 500 kb without repeats, were reported with a median of about 520. With repeats or gaps in the coverage it was right.

**Cause.** Only the reads near the ends of the anchors are measured, which is about 280 for one contig. Long inserts fit less often there, and get more weight. But each size was rounded to whole reads, which undid that.

**Fix.** The quartiles come from weights that are a thousand times as fine. The ranges, the gaps and the histogram keep whole reads, so no contig changes. In a model of the estimate:

| Ends of anchors | 2 | 4 | 20 | 200 |
|---|---|---|---|---|
| Mean of the medians, before | 534 | 536 | 547 | 550 |
| Without rounding | 550 | 550 | 550 | 550 |
| Their standard deviation | 10 | 7 | 3 | 1 |

**Test.** `the_median_of_a_few_hundred_reads_is_not_too_low_on_average` asks the rule itself.

**Cost.** None was seen.

**A second fix.** With under about ten contigs, chance still moved the median of a broad library by over 1%. If the anchors have shown fewer than 5,000 reads, the lanes are now
measured again in the contigs, as lanes in doubt already were. That index reaches 30 kb from each end, so one contig at 40x gives about 7,000 reads for 280. Only the reported quartiles come from there.
It costs such a job one more lookup of its reads. That is not saved, and kept a job under steady churn from finishing, so such a job does without it. `the_median_insert_of_a_broad_library_is_right_beside_one_contig` fails without it.
