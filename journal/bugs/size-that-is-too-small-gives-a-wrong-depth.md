# A `--genome-size` that is too small gives a wrong depth (open in part)

**Found by.** The developer of the early guess, a model.

**How it showed.** With a size that was 15% too small, 20 of about 490 awkward samples took another depth for one copy. That can merge subgenomes.

**Cause.** A contaminant adds to the size that the graph's own depth gives. Beyond 1.45 times the given size, any depth was tried, such as the contaminant's. And a contaminant at twice the depth passed for what two haplotypes share.

**Fix.** The own depth is moved off its peak only from 1.6 times the size on. In a genome that is cut into short unitigs, those alone must also allow two haplotypes.
The table counts the samples, of 400 awkward ones, whose depth is over a fifth from what the true size gives:

| The size is off by | -25% | -15% | +15% | +25% |
|---|---|---|---|---|
| Before | 87 | 16 | 7 | 14 |
| Not off its peak below 1.6 times | 60 | 14 | 7 | 14 |
| **That, and the short unitigs must agree** | **51** | **14** | **7** | **14** |
| No other peak either, below 1.5 times | 55 | 13 | 10 | 18 |
| The same below 1.55 | 42 | 11 | 10 | 22 |

The last two write very heterozygous diploids twice if their size is too great.

**Test.** `a_size_that_is_a_quarter_too_small_merges_no_subgenomes_beside_a_deep_contaminant`.

**Cost.** None was seen.

**Still open.** Most of the 14 have a contaminant with a quarter of the reads or more. One at twice the depth of a simple genome looks like the homozygous part of a very heterozygous diploid, and the size is then all that decides.
The others are thin, or are growing bacteria.

**A further fix.** With [a model that admits a second genome](../two-genomes.md), an unconnected contaminant no longer passes for what haplotypes share. A size that is a fifth too small gives 17 wrong depths in 384 hard samples, for 62.
`a_size_that_is_too_small_does_not_double_the_depth_beside_a_deep_contaminant` fails without it.
