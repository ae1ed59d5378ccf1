# Cuts and joins at any depth, and with few chromosomes

## The problem

The rules of Hi-C were tuned at 10x, on six or more chromosomes, with no organelle in the library. Outside that they gave chimeras. Nothing compared them with the truth but a few small samples.

So contacts are now drawn as positions and given straight to the rules ([the tests](../crates/reference/tests/chromosomes/main.rs)). The trials below used that with six sources of contacts:
the tests' two nuclei, the yardstick's generator as it is and with `decay=0.85 domains=0.4` (*hard*), the real map of *Arabidopsis* in fanagislab/EndHiC, and the real yeast of SRR22130071.
The map has bins of 100 kb, so places within a bin were modelled. Genomes had 24 to 120 Mb, which is the hard case, since contacts by chance fall with the size.
A score is three percentages: in the right chromosome / also in order / in a wrong one. A *chimera* has over 5% of each of two chromosomes. The seeds 100 to 127 chose the rules.

## Cuts

**Flanks that are measured in contact ends** were the first idea. They step over a repeat, but then take its two sides for neighbours. By calculation a sound contig with a repeat of 1 Mb has 5% of the usual contacts there, and would be cut. It was not built.
**One likelihood over all distances** is ruled by the farthest, and so misses a misjoin within a chromosome. It was not built either.
**Bands** keep the distance in bases, and the weight in ends. The expected contacts take one step for each bin and doubling, by running sums.

The first thresholds cut too little in small genomes, and looser ones broke sound contigs at the borders of compartments. No threshold does both, so a cut that is not sure is only *doubted*:
the ordering undoes it unless one side has a better partner. These are 96 cases at 10x, of which 42 have twelve misjoins at repeats of up to 200 kb.

| Rule | All | Cases with a chimera | Sound whole chromosomes | Cuts in each of those |
|---|---|---|---|---|
| `714e4fe5` | 77.5/76.0/17.45 | 54 | 87.6/86.7/12.04 | 0.1 |
| Bands, judged at six times chance, with the rule for few chromosomes below | 84.8/84.1/5.26 | 37 | 94.6/94.6/1.28 | 2.3 |
| Judged at twice chance, and cut below 15% | 81.3/80.7/3.60 | 23 | 86.0/85.6/1.79 | 6.9 |
| A doubted cut may always be undone | 87.7/87.1/4.85 | 26 | 97.8/97.1/1.76 | 6.9 |
| Only if both sides are each other's best partners | 88.2/87.6/3.65 | 22 | 97.7/97.1/1.54 | 6.9 |
| That, cut below 20%; below 25% | 87.4/86.8/4.36; 86.6/85.9/4.44 | 28; 27 | 95.3/94.8/3.30; 94.0/93.5/2.62 | 17; 24 |
| That, with 6 expected contacts for 12 | 88.1/87.6/3.80 | 18 | 95.3/94.8/3.22 | 20 |
| **With 20, 12 and then 6, from the nearest band on** | **89.0/88.4/2.93** | **16** | 97.2/96.4/2.80 | 5.7 |

At 40x, 67 cases went from 74.8/72.4/21.08 with 37 chimeras to 90.4/90.2/1.89 with 9. Those of the real map went from 6 of 12 to none at both depths.
The misjoins that were traced among the rest were at repeats of 100 or 200 kb in genomes of up to 50 Mb. Places so far apart touch hardly more there than two telomeres do.
So the tests' repeats now have at most a 400th of the genome, and the manual states that limit.

Doubted cuts within 10 kb of an end or of each other left crumbs that did not find their way back: 1.1 lasting cuts in each of 69 sound samples. With 50 kb on either side there are none,
but for 2 in each sample of the hard generator, where a rival in the same compartment blocks the way back.
That margin [left the misjoins of short contigs](bugs/misjoins-of-short-contigs-stay.md), and is now 15 kb.

## Deep sequence

The usual density is the ninth decile of windows of 8 kb, by their bases. The mean follows the plastid. The median falls in a genome that is mostly repeats, whose unique windows would then all be too deep.
A deep window is left out altogether, and not just skipped in cutting. Otherwise an insertion of 25 kb is as long as megabases in the ordering, where lengths are counted in ends. None of these alternatives was run.

## Few chromosomes

These are 46 cases of sound contigs at 10x, with two to six chromosomes and no telomere among their bases. The cuts were those of the second row above.

| Background with few long scaffolds | Score | Cases with a chimera |
|---|---|---|
| `714e4fe5` | 83.4/82.5/13.38 | 12 |
| Under six: 2.2 times the measured mean | 86.6/85.6/7.24 | 12 |
| Under five: three times the measured mean | 88.5/87.7/3.69 | 8 |
| **Under five: three times the rate by chance, as in a region** | **89.6/89.1/2.04** | **5** |

It costs breaks. The real map, cut down to two and three chromosomes in contigs of 15 kb, went from 99% to 88% right.
Part of that was needless. Against so high a background the flanks of a true join cannot stand out, and so it was refused however good its nearest contacts were.
A genome of one chromosome showed that most. These are 24 such genomes of 1 to 20 Mb in contigs of 100 kb, and 24 of two whole chromosomes, of 13 to 60 Mb.

| Rule | One chromosome: right | Two: fused |
|---|---|---|
| No background of telomeres | 88.3 | Not run |
| Flanks that cannot stand out are a last resort, above 0.35 of a true join (`72c9541d`, with the next row's fit) | 76.0 | 8 |
| That, and the usual background for a join with six times the gain by chance | 78.5 | 8 |
| Only the latter, by the contacts within 15, 60 or 240 kb | 61.3 | 1 |
| That, with 4.5 times; with 8 times or 0.55 of a true join | 73.1; 61.5 | 10; 6 |
| **With 9 times, or with a fifth of a true join's contacts within 30 kb** | **78.8** | **1** |

The wrong guess was that the share of a true join's gain tells telomeres. In the wide window that a small genome gets, they reach over 0.55. Only their closest contacts are few.
Telomeres among the bases took 19 cases of long contigs from 82.9/82.4/12.48 to 92.1/91.9/2.01, together with the first bands.

## The window of the joins

It had 3,000 ends, which is 120 kb at 10x and 30 kb at 40x. These are at 40x, and one sample of short contigs.

| Least width | 29 cases of long contigs | Short contigs |
|---|---|---|
| None | 91.3/90.7/1.57 | 63.4/60.2/0 |
| 110 kb | 91.5/91.1/1.64 | 71.7/69.0/0.01 |
| **220 kb** | 91.4/91.2/0.96 | 84.0/79.6/0 |

The blocks at first moved in that window too. A test with chromosomes of 2 Mb then had two contigs at the wrong telomere, so they keep the narrower one.

Asking that a region have 90% of the genome to measure its background, and not half, changed little: 91.1/90.7/1.00 at 110 kb.

## Each special case switched off

These are 38 samples of sound long contigs and 17 of short ones, at 10x but for the yeast, with the seeds 300 to 327 and the rules of `72c9541d`. Each cell ends with its chimeras.

| Without | Long contigs | Short contigs | Samples that moved |
|---|---|---|---|
| Nothing | 91.6/91.4/1.41, 4 | 77.3/71.1/0.83, 3 | |
| The likeness | 90.8/90.5/3.65, 11 | 76.6/69.5/12.90, 7 | 20 |
| The whole audit | 93.9/92.9/2.21, 7 | 88.5/81.3/0.23, 2 | 34 |
| Weak joins by their rivals | 90.4/90.1/0.15, 2 | 65.0/59.0/1.05, 3 | 29 |
| Auditing loose joins | 92.0/91.8/0.74, 3 | 74.1/67.8/0.77, 3 | 22 |
| Faint flanks | 91.7/91.5/0.82, 4 | 73.7/67.7/0.83, 3 | 19 |
| One weak join of a short scaffold in a pass | 91.7/91.5/1.41, 4 | 79.7/73.1/0.84, 3 | 14 |
| Refuting by the outer zones | 92.2/92.0/1.41, 4 | 79.7/73.3/0.84, 3 | 11 |
| The tips | 91.8/91.3/1.41, 4 | 78.6/72.0/0.84, 3 | 11 |
| The review | 91.8/91.6/1.41, 4 | 77.0/70.9/0.87, 3 | 10 |
| The wings | 91.5/91.3/1.41, 4 | 76.8/70.5/0.57, 3 | 9 |
| The stages of the review | 91.6/91.4/1.41, 4 | 75.4/69.4/0.84, 3 | 4 |
| `is_enough` | 91.7/91.4/1.41, 4 | 77.6/71.4/0.83, 3 | 4 |
| Strong flanks alone | 91.6/91.4/1.41, 4 | 76.5/70.5/0.17, 2 | 3 |
| Rivals that block | 91.6/91.4/1.41, 4 | 77.2/71.1/0.84, 3 | 3 |
| Assigning short parts | 91.6/91.4/1.41, 4 | 77.3/71.3/0.76, 1 | 2 |
| Territories | 91.6/91.4/1.41, 4 | 77.7/71.6/0.83, 3 | 1 |
| `is_gap` | 91.6/91.5/1.41, 4 | 77.3/71.2/0.83, 3 | 1 |
| `are_telomeres` | 91.6/91.4/1.41, 4 | 77.3/71.1/0.83, 3 | 0 |

The last three can probably go. **None has been deleted.** These samples have no collapsed duplication and no missing homoeologue, for which [many of the cases were made](flanks.md), so those should be modelled first.

## What is left

- A misjoin at a repeat of about a 400th of the genome or more can stay.
- Two chromosomes without telomeres were fused in 1 of 24 samples of whole ones, and mixed in some samples of pieces. The hard generator fuses up to four.
- As positions alone, 16 Gb in 21 chromosomes with twelve misjoins and a plastid were all in order at 2x, before the last changes to the cuts.
