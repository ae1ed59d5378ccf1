# Among repeats, the QV is too high and the amounts are too low (open)

**Found by.** The developer of the evaluation, a model.

**How it showed.** In 6 Mb of `plant` or `wheat`, 500 kb that were deleted or doubled showed as 110 to 175 kb. A true QV of 40 was given as 41.7 to 42.7.

**Cause.** K-mers with five copies or more are not judged. And a wrong k-mer is often in some read, from another copy or by an error.

**Tried, for the amounts.** The counts of all those k-mers imply a number of positions, which can be compared with the assembly's. These are the kb that the reads imply in excess, by the mean count of single-copy k-mers:

| Sample | The true genome | 500 kb deleted | 500 kb doubled |
|---|---|---|---|
| Inbred `plant` | -86 | 170 | -390 |
| Heterozygous `plant` | 107 | 356 | -158 |
| `wheat` | -70 | 184 | -336 |
| Inbred `plant` at 20x | -1 | 227 | -288 |

That finds most of the rest, but gives a perfect assembly up to 107 kb of either sign, and 299 kb by the peak's depth. A deletion and a duplication also cancel. Real repeats differ more from genes in their GC, so I left it out.

**Tried, for the QV.** K-mers with under 15% of the depth were counted as wrong too. At 40x that gave 41.0 and 41.5 for 42.3 and 42.7. But a perfect assembly at 20x fell from 59 to 44, and the figure would no longer be Merqury's, as is promised.

**Test.** [The script](../../tests/known/genomes/evaluate-misses-flaws-among-repeats.py) is expected to fail.
