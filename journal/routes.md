# Choosing among alleles by where they lead

Scores are exact auNG / cuts a Mb, on `plant` at 0.5%, 8 Mb and seed 41, one run each, in a patched reference. Its inbred twin scores 24,120 / 1.2.
The losing designs were patches of the reference alone, and were not committed.

## The problem

The sample scored 14,552 / 6.0. Each anchor was placed in the two true haplotypes. Of 584 ends of exact pieces over 3 kb, the inbred twin ran through 259.
These are 22 of those, drawn at random (model-labelled, and roughly, since many have two causes).

| Cause | Share |
|---|---|
| Two ends set each other's anchors aside in one round, or one that both haplotypes have | A third |
| The allele with the most reads was a dead end, and the one that led on had been set aside | A quarter |
| A shared anchor was deep by chance and was stepped over, with another haplotype left on each side | A seventh |
| No path connected the two sides | A quarter |

**A bound.** Joining every true connection by the known genome gives 19,000. With the extensions and hits below it gives 19,900, and with anchors from k/2
on, 21,400. So no layout reaches 22,000 on this sample from this evidence. For the inbred twin the bound is 24,300, and at 13x it is 7,400 against 6,850.

## The designs

| Design | Score | Why not |
|---|---|---|
| Alleles that are set aside pass their connections on, over any number of anchors | 17,553 / 6.1 after 44 rounds; 16,548 / 4.4 after 21 | A repeat that is taken for an allele spreads its conflict along both copies |
| Splicing contigs that two pairs link and that overlap | 16,152 / 6.6; 19,147 / 6.7 on top of the first | About ten more steps. With one pair, 13.6 cuts |
| Each fork takes the shortest way to the nearest anchor of full depth | 16,437 / 7.3; 18,067 / 6.9 if branches should meet | Depth cannot say which anchors those are. With 3 hops in place of 8, 12,591 |
| Each fork explores all ways of five anchors | 15,814 / 4.7 by the nearest meeting; 16,525 / 4.7 by the furthest | The two forks of a bubble see different horizons, and disagree |
| **Each end is told the next anchors along the choices made there** | 19,356 / 4.9 | Kept |

No allele is set aside any more. A chain that a fork refuses becomes an alternate when it is spelt, so the two haplotypes can take turns.

## What each rule gains by itself

Each row was measured on the design as it then stood.

| Rule | Without | With |
|---|---|---|
| Routes of several anchors, in place of one | 17,460 / 6.8 | 18,851 / 6.0 |
| Of two branches that do not meet and are equally long, the nearer | 18,266 / 4.6 | 18,784 / 4.7 |
| A thin anchor costs more, since it may be an error | 17,561 / 4.3 | 17,718 / 4.2 |
| An extension goes through a heterozygous site at even odds of one copy (on the third design) | 16,437 / 7.3 | 16,619 / 8.1 |
| But not in a tandem repeat: 18 of 42 cuts in the test's samples lacked one unit of a satellite | 19,399 / 4.7 | 19,414 / 4.1 |
| One probe is enough in an anchor with merged alleles: auN of the rice hybrid | 48,891 | 67,765 |
| Anchors from 2k/3 k-mers, in place of 3k/4: the test's two samples | 21,485 / 5.5 | 22,865 / 5.9 |
| Branches that part cost odds of 25, in place of never being alleles: N50 and total of the rice hybrid | 33,693; 2.31 Mb | 94,654; 2.09 Mb |
| "Highly heterozygous" needs two thirds of the k-mers, and not half: 2x250 at k=107, 4 Mb | 22,418 / 8.5 | 26,508 / 3.1 |
| Such a sample has no shorter anchors than others: a 2% diploid of 1 Mb | 13,514 / 48.6 | 17,270 / 23.3; 19,205 / 10.4 from 0.9 k |

With all of them the sample scores 20,057 / 4.6. The rice hybrid had an N50 of 41,143 and 2.08 Mb before. Odds of 20 and 15 for parting gave 5.1 and 5.4 cuts.

**Wrong guesses.** I expected more hits to help the first design, and they hurt it: the layout, not the evidence, was its limit. And I tuned the rule for parting on `plant`,
which has no structural variants. Only the rice hybrid showed that it wrote a tenth of a real genome twice.

## Thin samples

Inbred `plant` at 13x covered 86.5% with 14.1 cuts. Of the 843 kb that only the twin at 40x covers, 160 kb lay in true anchors of at most k k-mers that
were not written, because too few mates agreed. Four fifths of the cuts lie within an anchor, and only 13 of 100 were misjoins between long pieces.

| Trial | Covered | Cuts | Outcome |
|---|---|---|---|
| Such an anchor is written if its reads agree for 1.5 times a read's k-mers, and it runs into no other | 88.0 | 14.2 | **Kept** at 1.6, where one copy is under 9x. At 1.5, thin `wheat` reaches its limit of duplication |
| At 1.2, whatever it runs into | 88.9 | 14.0 | Duplication of 1.030 in thin `wheat` |
| The first, and its extension may cross a dip | 89.0 | 14.5 | Thin `wheat` goes from 3.2 to 4.5 cuts |
| A hit may rest on one pair, if the end has no other | 86.7 | 15.1 | 10% more auNG, and 8% at 40x. But one chimeric fragment could then make a join |
| Every end is extended again | 86.6 | 13.0 | Ten times the work in the later passes |
| Anchors from 8, 30 or 40 k-mers, in place of 20 | 86.4, 86.2, 85.9 | 16.2, 13.9, 14.3 | No gain |
| No bridges longer than k in cleaning | The same | 0.3 fewer | No gain |

**So the cuts of thin samples are not halved.** I took them to be mostly in the graph, [which was wrong](false-joins.md).

## On unused seeds

`4fe0b35b` against `6219e351`, on 20 Mb of `plant` with the default command:

| Sample | Seed | Genome covered, % | Exact auNG | Cuts a Mb |
|---|---|---|---|---|
| 0.5% at 40x | 61 | 96.2 to 97.3 | 16,055 to 23,961 | 3.9 to 3.7 |
| | 62 | 96.7 to 97.9 | 16,119 to 24,553 | 4.1 to 5.5 |
| Inbred at 13x | 61 | 87.0 to 88.3 | 8,444 to 8,445 | 10.5 to 10.3 |
| | 62 | 87.5 to 88.8 | 8,301 to 8,271 | 10.5 to 10.7 |

At 0.5%, seed 57 now gives 21,898 / 4.6, and seed 61 with `-k 83` alone 23,456 / 3.9.

## The rice hybrid, by QUAST

The rules were tuned with this sample in view. Against the first parent, its NGA50 rose from 32.8 to 52.1 kb, and its misassemblies from 18 to 36.
Of those 36, QUAST finds a break at the same place against the second parent too in 2, where it found none before. So two joins in 2 Mb are probably false, and the rest are the second parent's structure.
