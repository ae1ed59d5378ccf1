# False pixels, and a relative in gzip

## The problem

After [the flanks](flanks.md), half of the cases on contigs of pairs still put 3% to 7% of the genome into a wrong chromosome, with HindIII or in a heterozygous polyploid. The real yeast kept a false join.
A score below is three percentages of the genome, by the yardstick's scorer: in the right chromosome / also in order and oriented / in a wrong one. Each case is one run.

The trials ran the rules and the reference's twin on saved contacts. There were eight hexaploids of 36 to 54 Mb, five `cereal` and three `plant`, of which four were heterozygous. Each had contigs of 30x of pairs
and of 20x of HiFi, and four libraries of 10x. The *ordinary* ones are DpnII of both generators. The *hard* ones are the yardstick's HindIII, once as it is and once with `decay=0.85 domains=0.4`.
These chose the rules. Sets grew during the work, so compare only within a table.

| 16 cases each | `e237d1ee` | Over 1% wrong; worst | Now | Over 1% wrong; worst |
|---|---|---|---|---|
| Pairs, ordinary | 78.3/64.1/1.23 | 6; 5.5 | **81.3/66.8/0.42** | 0; 0.9 |
| Pairs, hard | 54.0/43.0/3.51 | 9; 18.1 | **63.6/49.3/0.78** | 2; 5.1 |
| HiFi, ordinary | 98.4/97.1/0.02 | 0; 0.3 | 98.7/98.1/0.02 | 0; 0.3 |
| HiFi, hard | 93.7/92.9/4.04 | 2; 47.5 | **97.9/97.4/0.01** | 0; 0.2 |
| Yeast, cut in 7 ways | 60.9/60.5/0.59 | 2; 2.3 | 59.4/59.0/0.02 | 0; 0.2 |
| One heterozygous `plant` from pairs, with 40x of HindIII | 75.5/60.3/8.99 | | 83.8/69.0/0.71 | |
| 270 Mb of short contigs in several regions, as positions alone | 88.4/77.4/0.02 | | 92.9/81.4/0.02 | |

## The cause: one pixel

The first guess was misjoined contigs, but those hold only 0.02% to 0.25%. What was wrong were sound contigs of 20 to 40 kb, and the arms that they led along.
Each had **19 to 99 contacts between one kilobase of its own and one of another chromosome,** where two true neighbours have about four.

The contigs lack one copy of a repeat, or one allele, so the reads of that are placed in another copy. A fifth of a library's pairs have their mates side by side, and those are usually dropped.
With one mate misplaced, all of them become contacts, at the least distance, and so with the greatest gain. HindIII has 16 times as many at each site as DpnII.

**So all ligations between the same two bins of 512 bases now count once.** The trials below had bins of 1 kb. That replaces the rule for duplicates, and costs nothing. The decay is measured after it, so it needs no correction.
The library is no longer part of the key, since a tester found that duplicates across the lanes of one library counted.

| Contacts kept in a pixel, on the first two genomes | Pairs, ordinary | Pairs, hard | Yeast |
|---|---|---|---|
| All | 83.7/68.2/0.59 | 66.9/51.8/2.22 | 60.9/60.5/0.59 |
| **One** | 84.1/68.8/0.29 | 69.6/53.1/0.68 | 61.9/61.4/0.18 |
| Two; three | 84.1/69.0/0.43; 83.9/68.9/0.53 | 68.9/53.1/0.89; 69.8/55.6/1.02 | 0.26 wrong |
| Two, but all within a contig | 84.0/68.8/0.43 | 70.0/54.1/0.95 | 0.26 wrong |
| None of a pixel between contigs that has over four | 83.8/68.9/0.50 | 67.3/52.0/0.95 | 0.26 wrong |
| Two, in pixels of 4 kb | 83.8/68.6/0.38 | 70.7/52.5/0.86 | 0.26 wrong |

**It has a price.** With HindIII, true neighbours share pixels too, and an inbred `cereal` has up to 6 points less in order. Pixels of 2 kb had 0.64 wrong for 0.87, and 3 points less in order.
`contacts.pairs` has about 3% fewer lines with DpnII and 14% with HindIII.

**Pixels of 1 kb were landed first (`2ee08daf`), and failed a test of the simulator.** Its genome of 36 kb had no class of distances with the 50 contacts that measure the decay, and so no joins.
A class now also counts if it has half of the fullest one's, which changes nothing once any has 100. Its contigs of 3 kb still had too few pixels: 2 of 100 jobs made five joins, and with 512 bases 58 do.

| Side of a pixel | Pairs, ordinary | Pairs, hard | Worst case | Yeast |
|---|---|---|---|---|
| 1 kb | 81.5/66.8/0.40 | 63.3/47.1/0.61 | 2.7 wrong | 59.9/59.5/0 |
| 512 bases (kept) | 81.3/66.8/0.42 | 63.6/49.3/0.78 | 5.1 | 59.4/59.0/0.02 |

So 1 kb is a little safer, and 512 a little better in order. Going back to 1 kb needs longer contigs in the simulator.

## What was then left, and each rule by itself

| Trace | Rule | Without it | With it |
|---|---|---|---|
| All remaining fusions were joins within a *territory*. Two stretches of one compartment had 2.3 times the usual contacts, but only 1.4 to 2.1 times what their likeness predicts. True ones have over 3 | A territory needs 2.5 times the background by likeness | Hard 62.2/47.2/1.57, ordinary 84.4/68.8/0.37 | 62.0/47.2/0.79 and 83.5/68.1/0.38. Raising the ratio alone to 2.7 gave 0.90 and 0.53 wrong |
| Of what was placed with under a tenth of the usual ends, 60% to 80% was wrong. Such a contig has no site, and only misplaced reads | A piece needs a seventh of its share of ends, or those of 1 kb | Hard 75.2/56.9/1.15 | 74.1/56.3/0.58, with 1.5 kb. With 3 kb or no such limit, arrays among HiFi contigs stay out, which costs 1.2 points |
| The centromere of yeast's IV was *moved* to that of XI. Only joins are weighed against rivals | With few contacts, no block leaves its scaffold | Yeast 61.6/61.1/0.18 | 59.9/59.5/0. Keeping only long blocks changed nothing. Simulated 1.2x lost 0.1 |
| Across 400 kb of rDNA, flanks had 2.5 to 3.7 times their background, but hardly a contact lay within the window | Flanks with 1.85 times the background, less two deviations, make a join by themselves | HiFi `cereal` 96.4/94.5/0.02, and pairs, hard, 46.4/34.2/0.75 | 97.7/96.8/0.02 and 51.9/36.1/0.87 |

The last rule had failed before, when false pixels counted. Its margin is thin: at 1.6 two hard cases fused 6%, and at 1.85 one has 0.8 more wrong. At 2 it gains half as much.

The limit of 3 kb was chosen first, since it also kept a plastid out of a chromosome that has a copy of it. Four fresh genomes then showed its price, so they are not the ones below.
That plastid is the 0.3 of HiFi above. The simulator's Hi-C has no reads of organelles, which would mark it as too deep.

Stricter rules for short parts gained little: a ratio of 4 for 3 gave 0.40 wrong for 0.46 and 0.7 less right, and three times the length 0.43.

## Fresh samples

These genomes, of the seeds 8201 to 8204, and their libraries chose no rule. The figures of `e237d1ee` are in brackets.

| Hexaploid | Hi-C | Contigs of HiFi | Whole | Contigs of pairs |
|---|---|---|---|---|
| Inbred `plant`, 48 Mb | thresh's | 99.2/99.2/0 (the same) | 6 of 6 | 92.9/80.0/0.18 (92.9/79.9/0.20) |
| | The yardstick's | 99.2/99.2/0 (the same) | 6 of 6 | 88.8/75.7/0.17 (90.8/78.1/0.24) |
| | With HindIII | 99.2/99.2/0 (the same) | 6 of 6 | 84.7/72.3/0.19 (82.8/72.7/0.22) |
| Heterozygous `plant`, 45 Mb | thresh's | 99.1/99.1/0 (the same) | 15 of 15 | 92.5/75.4/0.36 (91.7/73.7/0.54) |
| | The yardstick's | 99.1/99.1/0 (the same) | 15 of 15 | 84.9/68.3/0.55 (86.4/69.1/1.03) |
| | With HindIII | 99.1/99.1/0 (the same) | 15 of 15 | 77.9/61.6/0.65 (68.7/45.2/11.12) |
| `cereal`, 45 Mb | thresh's | 99.2/97.7/0 (99.5/97.7/0) | 15 of 15 | 79.1/66.2/0.28 (79.0/64.1/0.43) |
| | The yardstick's | 96.1/95.0/0 (97.4/96.2/0.19) | 13 of 15 | 75.8/63.9/0.28 (77.6/64.7/0.41) |
| | With HindIII | 96.2/95.2/0 (96.2/89.0/0) | 13 of 15 | 71.1/57.5/0.33 (69.3/57.2/0.75) |
| `cereal`, 60 Mb | thresh's | 98.4/97.3/0 (98.5/97.4/0) | 6 of 6 | 77.2/64.7/0.28 (77.2/65.2/0.42) |
| | The yardstick's | 94.1/93.5/0 (92.2/91.5/0.10) | 4 of 6 | 66.4/56.1/0.29 (62.1/52.7/0.42) |
| | With HindIII | 96.0/78.7/0 (92.0/91.4/0) | 5 of 6 | 71.1/57.9/0.12 (68.1/58.4/0.32) |

Three other genomes with the harder HindIII went from 44.5/34.0/1.41 to 58.2/41.2/0.48 with pairs, and from 96.8/96.6/0.01 to 98.5/98.2/0.01 with HiFi.

The table is of the rules on saved contacts, which were binned by their seeds and not by the starts of their mates. With pixels of 1 kb, `thresh scaffold` gave the rules' scores for the 45 Mb `cereal` with the yardstick's library, in 4.6 CPU s for the contigs of HiFi and 7.3 for those of pairs.
BWA alone would take about 2,330 for the former: 74 for its index, and 22.4 for the first hundredth of the pairs.

| A `cereal` of 45 Mb (seed 8101), along a relative | thresh, 1 CPU s | RagTag with `-f 100 -e0` | Its CPU s |
|---|---|---|---|
| Pairs, 0.3% away | 77.8/76.5/1.38 | 73.3/71.9/1.56 | 54 |
| Pairs, 2% | 68.2/67.0/2.74 | 62.4/61.0/5.68 | 46 |
| HiFi, 0.3% | 99.7/98.6/0.03 | 98.0/97.2/0.03 | 134 |
| HiFi, 2% | 99.2/98.5/0.03 | 98.0/97.2/0.03 | 123 |

## What stands in the way

- **`cereal` from pairs misses 80% right.** Its contigs cover 82.1% and 83.2% of it. Of that, 2.5 points are in contigs with at most two contact ends, which no rule can place, and 3.2 in those with three to nine.
  So the limit for Hi-C alone is 79.6 to 80.7, and thresh's library gets within 1.6 and 2.4 of it. Only longer contigs can raise that. Ordering the scaffolds of the pairs instead of the contigs might too, and was not tried.
- **HiFi contigs of a `cereal` miss 98% with the yardstick's libraries.** All that is missing is the arm beyond the rDNA, of 0.5 to 1.3 Mb, in two of three chromosomes. The flanks across that array have 34 to 36 contacts for
  a background of 16 to 17. Two chromosomes have up to 73 for 34 within one compartment, and the two telomeres of the broken chromosome 51 for 19. Joining at that ratio fused 6% in two hard cases.
  In the row with 78.7, two such arms are joined at the far telomere, where the gain is 0.43 of a true join's. Contacts by chance fall with the genome's size, but at 16 Gb only thresh's library has been tried.
- **Heterozygous polyploids from pairs keep 0.3% to 0.9% wrong.** About 0.1 to 0.2 of that is within the contigs, and 0.2 to 0.5 in contigs of under 5 kb. A site that was traced has 30 contacts with the neighbours of a homoeologue, and 23 with its own.
  The worst case of all is 5.1%, of a heterozygous `cereal` with the harder HindIII, whose compartments look like joins.
- **The real yeast has no fused chromosomes in six of seven cuttings,** whole chromosomes among them. In pieces of 70 kb, the last 20 kb of IX are joined to a piece of III. With pixels of 1 kb they are not.

## A relative in gzip

At 16 Gb one reader took 52 of the 64 s. Inflating on several threads had not been measured. These are the CPU seconds of three runs on a relative of 602 Mb, in lines of 80 letters, on a busy machine.

| | The parsing thread | All threads |
|---|---|---|
| One thread, as in that run | 0.70 to 0.83 | 0.70 to 0.83 |
| Inflating on three more | 0.40 to 0.42 | 1.08 to 1.09 |
| That, and equally wide lines many at a time | **0.15 to 0.21** | 0.70 to 0.89 |

So the parser was still serial, and would have taken about 28 s. Over half of it was the handling of single lines. It now copies up to 8 kB of lines and checks them at once.
The busiest inflating thread takes about 0.22 s, so the two are in balance, and the reader should need 15 to 20 s for the 52. The one host must still send 4 GB. Wall times here were noise.
