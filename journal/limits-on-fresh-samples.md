# Choosing the limits of five rules, and judging them on fresh samples

Each variant was a switch in one build. Scores are genome covered / exact auNG / cuts a Mb. All reads are simulated.

## The threshold of the last round

The PCR libraries have 3 Mb at 30x, 15% duplicates, and an error of PCR in 3,300 bases. Most wrong bases lay at a dip, where the true k-mer was read once and a duplicated error twice. The unitig ran on into the error.

| Sample | K-mers read twice, over those read three times | Cuts at a threshold of 2 | At 3 |
|---|---|---|---|
| PCR, even | 4.0 | 3.9 | 2.2 |
| PCR, patchy | 2.7 | 23.2 | 13.9 |
| No PCR | 3.1 | 0.7 | 0.9 |
| Inbred and outbred wheat | 4.4, 2.1 | 0.2, 3.5 | 0.2, 2.8 |
| `plant` with GC bias, with a strong one, and tagmented | 1.5, 1.3, 1.3 | 4.0, 6.9, 11.0 | 5.2, 10.8, 13.4 |
| `plant` at 0.5%, and inbred at 20x | 1.0, 0.8 | 3.2, 4.3 | 4.0, 6.1 |

So 3 for all would have harmed ordinary samples. It is taken from a ratio of 2 on. Two mistakes each added a condition:

- The errors of a deep molecule give that ratio too, and with 3 a test's circle fell into three pieces. Such errors also reach counts of 3 and 4, which those of PCR do not.
- One set of awkward samples lost 347 alleles in a million, for 246. So the sample must seem under 0.15% heterozygous. A limit of 0.1% shut out inbred repeats at patchy depth, which measure 0.11%.

| Not taken | What it gave |
|---|---|
| No join of anchors that differ in their overlap | No change, against my guess |
| A round at k=25 or 43 in place of piles | Patchy covers 0.4 points more, with 34 cuts for 23 |
| No collapse in a patchy library | 15.9 cuts for 13.9 |
| A lone short anchor needs 40% of one copy's depth | Patchy covers 0.7 points more, but wheat with deep families has 6.9 cuts for 1.7 |

## Tandem arrays

A deep anchor whose one neighbour is not deep offers no join. The samples have 720 arrays of 2 to 8 equal units, at 15x to 40x.

| It offers none | Arrays with a wrong length | auNG of patchy | Of strong GC bias |
|---|---|---|---|
| Only from about 8 copies on | 31 | | |
| Over 2 copies | 4 | 5,654 | 10,557 |
| Over 2, or over 3 if it is short and its reads ran out (before) | 4 | 5,758 | 10,994 |
| Over 3 | 7 | | |
| Over 2, if a disagreement stopped its extension | 8 | | |
| **Over 2, if its reads disagree anywhere** | 4 | 6,707 | 11,071 |

On 1,440 fresh arrays, the third row and the last both have 14, and `4d8eec97` has 71. All 14 have three units. The four that were traced had 2.3 to 2.5 times one copy's depth, so the piece between the units was passed once.
It is now stepped over from 2 copies on instead of 2.5. That leaves none of the 14, and 2.25 leaves two. Stepping over it always makes 43. On 27 Mb of *Arabidopsis*, the auNGA falls by at most 0.3%.
The rule of the table's last row [has since been replaced](arrays-and-contaminants.md#tandem-arrays).

## Uneven tetraploids

The limits of [the thinner peak](uneven-subgenomes.md) were set on the spectra of these samples. The 24 of the rice hybrid stay merged in every row.

| Wrong guesses | 400 tetraploids | 153 diploids, half with a contaminant | 166 of `plant`, up to 1.3% |
|---|---|---|---|
| Before | 50 | 8 | 16 |
| A height of 0.6 will do at a crowding of 2.9 | 41 | 9 | 16 |
| Alleles of their own need a fifth of the peak, and a whole divergence of 1.1% | 23 | 8 | 18 |
| The same with a crowding of 1.3 in place of that divergence | 24 | 10 | 17 |
| Rows two and three | 14 | 9 | 18 |
| The same from 1% | 13 | 10 | 18 |

With the last row, 3 of 100 fresh tetraploids that were assembled were collapsed, for 10 before and 8 by `4f0f696`. But a contaminant at half of the depth feigns crowding, and had a tetraploid of 0.5% heterozygosity written twice.
**So only the limits for alleles stay, from 1%,** and 6 of the 100 are collapsed. They have a cost too: among 288 awkward samples, a diploid of 0.7% beside such a contaminant is now written twice, as are two of about 1.5%.

## Plasmids

A weight on the depth of the GC bin before would have kept a few plasmids from deciding their own. It took a tagmented library from 13 cuts to 23, so loops are compared by their raw depths instead.

## Kept alleles

| `--haplotypes keep` at 40x | Alleles not in the contigs, of 6,330 | Covered of `plant` |
|---|---|---|
| Before | 76 | 98.84 |
| k for half of the depth | 48 | 98.46 |
| Also a lone allele from 15% of the depth, for 25% | 23 | 98.47 |
| **The same with k for three fifths** | 26 | 98.77 |

## Real sequence

These were measured before the last change to arrays, and with the limit for crowding. With 25x of pairs and 5x HiFi, the 20 Mb of *Arabidopsis* that showed [the false joins](ending-in-doubt.md) have one misjoin with 5 kb on both sides.
So have 21 Mb that no rule for long reads was tuned to: 7 Mb each of *A. lyrata* from 27 Mb on, and of two assemblies of *A. arenosa* from 25 and 27 Mb on. The three sets of real reads and the rice hybrid score exactly as with `4d8eec97`.

## Ordinary and awkward samples

Each cell has `4d8eec97` and then the final rules. All ten ordinary samples of each seed hold with both, and so does each set of 48 awkward ones. The second set had shown the harm of the limit for crowding.

| Seed | Lost k-mers in a million | Lost alleles | Wrong k-mers | Right sizes | NG50 |
|---|---|---|---|---|---|
| 8301 | 9, 10 | 209, 209 | 119, 112 | 47, 47 | 48,177, 45,312 |
| 8302 | 12, 13 | 246, 234 | 149, 154 | 47, 47 | 40,927, 37,718 |
| 8303 | 8, 8 | 94, 91 | 159, 166 | 46, 46 | 60,428, 51,771 |
