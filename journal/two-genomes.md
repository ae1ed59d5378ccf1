# A model of the depths that admits a second genome

## The problem

The [check of the guess](early-guess.md) took long unitigs for a possible contaminant, and then needed a case for each thing that is long too: flanks of duplications, what subgenomes do not share, homozygous stretches.
It went by partners, by a share of the size, and by a depth of just one half. Three wrong answers were left, and each had the same cause: **only a link tells a contaminant from a part of the genome, and the check saw no links.**

## The model

[Two floods](../crates/rules/src/second_genome.rs) find the connected parts of the graph that lie wholly within 32 links of a long unitig. Those are *plain*, and the rest is *cut*.
The [check](../crates/rules/src/check.rs) takes them for two genomes. The guess is made again without the second, and a given size chooses among readings by one cost.
The rules for the pairs now always have the depth of their round, so a second graph no longer judges it again.

Connected parts had been refused, since they take many steps in every job. They are now sought only if the verdict would differ with all long unitigs left out. Without a size, that held for 46 of the 384 samples below, all with a contaminant or much duplicated, and for none of the 24 of `plant`.

`--copy-depth` replaces guess and check by the user's word. It takes a peak within a fifth of that depth, if there is one.

## How it was measured

384 samples of 250 to 600 kb were assembled once, and both checks were run on their saved graphs and spectra. A quarter are the usual awkward ones. The others are uneven polyploids, close copies,
duplicated genomes, patchy libraries, `plant`, and haploids, diploids and polyploids beside a contaminant, most of which have repeats. A depth is wrong outside 0.72 to 1.35 times the truth.
The rules were drafted on the first 180, and changed five times after the rest had been seen. The saved graphs have no merged alleles, which a job's may have.

| Wrong depths | No size | The true size | A fifth too small | A fifth too great |
|---|---|---|---|---|
| `a0476b4d` | 28 | 36 | 62 | 16 |
| The model | 13 | 8 | 17 | 6 |

Five of the 13 are diploids beside a contaminant that has twice their depth and nearly their size, which is then taken for the genome. Four are uneven tetraploids.
With a size that is a fifth too small, two samples are wrong that were right.

| Tried | What it gave |
|---|---|
| Ending the second flood after 64 links | 23 wrong depths for 14, in the first 170 samples. A genome's long unitigs can form long chains |
| 16 links for 32; unitigs of 2,000 k-mers as long | Two and seven more |
| Taking the new guess though the graph does not agree | No fewer wrong ones, and more floods |
| Every plain part as a second genome | Gaps cut the flanks off a duplicated genome at 18x, which was then collapsed. A peak of which a tenth is still connected is now the genome's |
| No demand that long unitigs are an eighth of the plain parts | Repeats brought all of a small autotetraploid near to one long unitig, and its size no longer merged it. Asking for half lost hexaploids that are 5% apart |
| Thinner peaks as subgenomes of a plain genome too | With the true size, 3 wrong depths for 8, since a diploid is then found beside a deep contaminant of its own size. But with a size that is a fifth too great, three haploids got half of their depth |

## What is left

The guess still has its limits for [uneven subgenomes](uneven-subgenomes.md), and four of 48 uneven tetraploids are still collapsed without a size. A second genome does not explain them: their reads are those of a hybrid.
Merged alleles count as cut sequence, so a contaminant with variants of its own is not found if the first graph was collapsed.
