# Ending a contig where the reads leave doubt

Testers found false joins at tandem arrays, duplications and plasmids. These are the options that were tried. A *misjoin* has 5 kb on both sides. All reads are simulated.

## Long reads

Each sample has 5x of them. The real sequence is 14 Mb of *A. lyrata* from 10 Mb on, 6 Mb of TAIR10 from 10 Mb on, and 2 Mb of rice, with 25x of ART's pairs, which alone make one misjoin.

| Misjoins | 72 duplications of 30 kb, at 13x | 90 arrays | Real, HiFi | Real, Nanopore |
|---|---|---|---|---|
| Before | 36 | 12 | 6 | 6 |
| No anchors in unitigs of over 1.6 copies | 25 | 1 | 2 | 5 |
| Of over 1.4 copies | 8 | 0 | | |
| Also forks after a common piece, and pieces that are passed twice | 5 | 0 | | |
| The same from about 1.25 copies, with the new rules for cuts (not taken) | 5 | 0 | 1 | 3 |
| **From 1.4, with rival pieces** | **0** | | | |

The final rules were not run on that real sequence again. Three fresh samples of each of the first two kinds have no misjoin.
On 7 Mb each of *A. arenosa* from 12 Mb on and *A. lyrata* from 36 Mb on, which no rule was tuned to, HiFi reads give 2 misjoins for 3. The NGA50s stay at 720 kb and 363 kb.

| Not taken | What it gave |
|---|---|
| Masking by the odds of one copy, from 1.2 copies | As many misjoins |
| A fork at 10 missed anchors instead of 25 | 3 for 5, and 7% to 9% less auNGA in a heterozygous plant |
| A fork at 4 anchors if two reads show each side | 4 for 5 |
| Setting aside pieces of under 4 anchors | 5 |
| Counting reads that miss the chosen neighbour against it | 4 |
| Rival pieces in heterozygous samples too | The N50 of one plant fell from 523 kb to 232 kb |

I first took the last misjoins for chance in the depths. Following the chains showed another cause. Reads of both copies lay in one short piece. One copy's own pieces had been set aside for being passed by, so the other copy's reads won the vote.

## Ordinary samples

Ten samples of 20 Mb, and 48 awkward ones of 600 kb, on three fresh seeds. Each cell has `4d8eec97` and then the new rules.

| Seed | Ordinary ones that hold | Lost k-mers in a million | Lost alleles | Wrong k-mers | Right sizes | NG50 |
|---|---|---|---|---|---|---|
| 7101 | 10, 10 | 14, 14 | 376, 376 (over the limit in both) | 135, 133 | 46, 46 | 48,186, 48,094 |
| 7102 | 10, 10 | 19, 19 | 108, 108 | 120, 120 | 45, 45 | 52,635, 52,522 |
| 7103 | 10, 10 | 6, 6 | 58, 58 | 144, 144 | 44, 45 | 38,918, 38,636 |

The ordinary samples cover as much of their genomes as before, with up to 0.4 fewer cuts a Mb. Their exact auNG is the same for the four kinds of wheat. It is up to 3% lower for `plant`, and 2% to 7% lower with GC bias.
Weakening the rule for plasmids changed none of four such samples, so the rules for arrays are the likely cost.

## Checks before publishing

The stage of long reads conserved nothing. Now the contigs are checked as they are sorted for it, and each piece and fill is read back from its contig.
For that, the owner of a gap tells each piece how many bases it loses. Counting the pieces would have needed no message, but would miss a wrong base.
In every job, the visited unitigs are also read back from the final contigs, which takes one more pass over them and no step.
Each of the four bugs that were planted in `tests/mutants/pairs` ended its job without contigs.
