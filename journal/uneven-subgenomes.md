# Keeping uneven subgenomes apart again

## The problem

[The early guess](early-guess.md) was known to collapse two subgenomes that are 2.5% apart if their differences crowd together, which `4f0f696` had kept apart.
To see how far that went, both programs assembled 140 random samples of 600 kb. Their subgenomes are 2% to 3.5% apart, with the rate of each 2 kb drawn from a gamma distribution
of shape 0.2 to 1, and a third of them have alleles too. The diploids are 0.4% to 1.3% heterozygous, with a shape of 0.5 to 30. All are read at 13x to 60x, some beside a deep circle or a contaminant.
A polyploid is *collapsed* if its size is under 72% of the truth, or if its contigs lack a tenth of its k-mers. A diploid is *doubled* if they have over 1.3 times its length.

**It was worse than known: 14 of 40 hexaploids were collapsed, for 3 at `4f0f696`.** Of 60 tetraploids, 17 were, for 7.

## The cause

I expected the limit of 1.5% to be too high. But in most of these samples it was never applied. The guess takes the peak with the most k-mers, and asks only whether a
*deeper* peak is that of both haplotypes. If the shared k-mers are themselves the fullest peak, nothing looks below it. Hexaploids that measured 2.5% were collapsed so.

## What is built

The guess now also looks for a separate peak at a half or a third of its depth. It uses the spectra at k=31 and 63 that the sample already has, so it costs no pass and no step.
The *divergence beside shared k-mers* is what the shared share loses between those two k, and *crowding* is the divergence at 31 over that.

| Samples that the limits were set on | Height of the thinner peak | Divergence beside shared k-mers | Crowding |
|---|---|---|---|
| Hexaploids that the guess collapsed | 0.63 to 0.96 | 0.5% to 1.4%, and one of 0.3% | Over 1.3 |
| Triploids and autotetraploids up to 1% | Up to 0.56 | | |
| An inbred genome with a contaminant near a third of its depth | Up to 0.88 | None | |
| **The limits for three** | **0.6** | **0.5%** | |
| Tetraploids that the guess collapsed | 0.58 to 1.33 | From 0.2% | Mostly 2 to 4 |
| The rice hybrid, 40x to 90x | 0.68 to 0.71 | 0.4% to 0.5% | 2.1 |
| Uneven diploids beside a contaminant | Up to 0.81 | From 0.2% | Up to 4 |
| `plant` at 1% and 1.2%, 25x and 40x | 1.1 to 1.3 | 0.8% to 1.1% | 1.2 to 1.5 |
| **The limits for two** | **0.83** | **0.2%** | **1.9** |

| Not taken | Why |
|---|---|
| A lower limit for the divergence at k=31 | `plant` at 1% measures up to 1.35%, more than half of those tetraploids do |
| One figure for the mean divergence, [as tried before](false-joins.md#the-depth-of-one-copy) | The rice has up to 1.44% and `plant` up to 1.53%. One is crowded and the other is high, and only both together mark subgenomes |
| The height at half of the depth, peak or not | Bacteria with a gradient have 0.84 to 0.98, and `plant` at 0.5% and 13x with strong GC bias has 1.01 |

**A second set of diploids caught a mistake.** Of 180 samples of `plant` at 0.7% to 1.2%, seven would have been doubled. All had 13x or reads of 100 bases, so that the alleles were
lost among the errors at k=63 and seemed to crowd. The rule now needs a depth of 12 there.

## On fresh samples

The first set was drawn before that last condition, and the second after it.

| Two sets of 175 | `4f0f696` | Before | Now |
|---|---|---|---|
| Collapsed, of 50 hexaploids | 1, 3 | 11, 10 | 1, 1 |
| Collapsed, of 75 tetraploids | 21, 13 | 28, 25 | 23, 14 |
| Doubled, of 50 diploids | 2, 2 | 0, 0 | 0, 1 |

The diploid that is now doubled is 1.24% heterozygous, beside a contaminant at 0.42 of its depth. Three fresh sets of 48 awkward samples held every limit before and after.

## What is left

Two subgenomes that share as much as the parents of the rice hybrid do are still collapsed, as at `4f0f696`. That version also kept some of them because each had alleles of its own.
It saw those in pairs of k-mers that differ in one base, which are no longer counted, and in the spectrum alone they look like an autotetraploid. `--genome-size` settles both cases.

The cost is that of `4f0f696`: by these limits, a diploid as uneven as the rice hybrid but about a fifth more heterozygous is written twice, and a triploid of over about 1.2% three times. Neither was assembled here.
