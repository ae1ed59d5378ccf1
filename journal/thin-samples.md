# Thin samples with deep repeats: the middle of a read, and the pairs that lie in two anchors

**Spans and the least overlap [have since changed](chains-arrays-and-strains.md).**

Scores are genome covered / exact auNG / cuts a Mb, of one run. A *switch* is a jump with 5 kb on both sides, unless 1 kb is named. Most trials were switches in the rules, which
the commit "Try spans, middle k-mers and their variants behind switches" keeps. The census and the first trials ran in a patched copy of the reference, which was not committed.

| Sample | What it is |
|---|---|
| deep | Inbred `plant`, 24 Mb at 13x, with `--families-per-mb 0.25` |
| genes | The same without repeats: a hexaploid of 12 Mb |
| wheat | A hexaploid of young transposons, 10 Mb at 12x |

## The problem

At 16 Gb and 13x the contigs added up to 86% of the genome. Deep scored 85.2 / 6,386 / 10.2, and genes had 9 switches.

## The census

Each anchor was placed in the true genome. Every break between two neighbours was weighed by what joining them would add to the auNG.

| Why the contig ends, in deep | Breaks | Weight |
|---|---|---|
| The two extensions overlap, but neither holds a k-mer of the other anchor | 5,956 | 51% |
| They run out of reads before they meet | 7,279 | 30% |
| One of them has a wrong base | 548 | 9% |
| An end is connected to another anchor | 222 | 4% |
| The next anchor is over 800 bases away | 1,372 | 4% |

Of the 14.8 points that were not covered, 10.5 lay in or beside an anchor that was joined to nothing, mostly one variant of a young copy. I expected its reads to disagree, and they were simply too few.
Half of the switches in genes lay *within* a unitig: two subgenomes share k-1 bases, and each has a dip on another side of those. No rule for the extensions can see that.

## The rules

1. **[The middle k-mer](../crates/rules/src/pairs/placement.rs).** At k=57, the first and the last k-mer of a read leave 36 bases between them, and a read with its copy's one variant there was placed nowhere.
2. **A short unitig of up to 2.5 copies' depth is an anchor** in thin, inbred reads. Chance gives one copy that depth.
3. **No base of a long dip is written** before an anchor. Twenty had been.
4. **[Spans](../crates/rules/src/pairs/spans.rs) join** two open ends whose tips overlap by 8 bases.
5. **Two spans undo a join,** if they come from an open end that has none to another open end.

| Each by itself, on the rules as they then stood | Sample | Without | With |
|---|---|---|---|
| The middle k-mer, if the read has fewer than two placements | deep | 85.2 / 6,386 / 10.2 | 86.9 / 6,704 / 8.5 |
| Every k-mer of a read (not built) | deep | The same | 87.1 / 6,681 / 7.7 |
| The middle only if the first is not found, which takes no further step (**built**) | deep | 89.3 / 6,984 / 10.4, by the first row | 89.2 / 6,949 / 10.5 |
| Deeper anchors | deep | 85.2 / 6,386 / 10.2 | 86.2 / 6,579 / 10.9 |
| No base of a long dip | deep | 89.3 / 6,984 / 10.4 | 89.2 / 6,720 / 7.3 |
| Spans join | deep | 89.2 / 6,720 / 7.3 | 89.5 / 7,762 / 10.6 |
| | genes | 98.9 / 17,819 / 10.4 | 99.0 / 21,609 / 11.0 |
| Spans undo joins: auNG, and switches of 1 kb and of 5 kb | genes, 20 Mb | 21,886; 32, 21 | 21,743; 12, 4 |

The last three rules hold only under 18x of an inbred sample and in mostly unique genomes. At first I judged that by the depth of the k-mers. Reads of 75 bases at 40x then passed for thin, and lost a tenth of their auNG.

## The result

| Sample | `a0476b4d` | Now | Asked for |
|---|---|---|---|
| Deep at 120 Mb, on a fresh seed | 85.8 / 8,686 / 7.5 | 88.4 / 10,182 / 6.8 | 3 points more, and 1.25 times the auNG |
| Its switches of 1 kb and of 5 kb | 44, 14 | 18, 2 | |
| The two samples of the test `thin_wheat` | 88.9 / 9,701 / 3.7, at `7f85ab41` | 91.0 / 12,024 / 3.4 | |
| QUAST's NGA50 in kb (misassemblies): *Listeria* and *S. aureus* | 60 (4) and 4.0 (2) | 85.4 (3) and 4.77 (2) | 83.9 (2) and 4.52 (7) |

So both aims for deep are missed, with 2.6 points and 1.17 times. The real genomes have 1.04 times the best peer's NGA50, where they had 1.12 with a least overlap that depended on their size.

## What went wrong, and what was not taken

**I tuned on deep, and wheat then had 12.2 cuts for 5.2.** In a young family, one misread base puts a read into the short anchor of another copy. Its mate is then a span to that read's true place, and the tips of two copies overlap as well as those of one.
So an anchor of up to 2k bases needs two fragments. The same strays made false joins in a PCR library with 40% of transposons.

| Tried | What it gave |
|---|---|
| Short anchors cross dips on one read | Deep covers 1.6 points more, for 1.8 cuts. But wheat has 2 more cuts, and 0.7 if the anchor must have 75% of a copy's depth. **This is the first thing to trade, if coverage counts more** |
| One fragment joins a short anchor across up to 100 bases | 2% of auNG in deep; wheat 9.4 cuts for 7.6 |
| One fragment undoes a join | Genes had 0 or 1 switches, but deep lost 15% of its auNG to strays |
| That, if the two tips share a word; or if the word puts the open end beside the joined one | The same loss; 4% lost, and fewer switches found |
| No join of an end whose reads disagree | 5% of auNG in genes, and no fewer switches in the second sample |
| Spans of the anchors behind the two ends | 3% of auNG in deep, for one or two more steps |
| Up to 30 bases on one read in a spanned join, for 10 | 3% of auNG, for 2.4 cuts |
| Keeping all that one read has called | 11% of auNG, for twice the cuts |
| Going on where two single reads disagree | Three times the cuts |
| A k of 63 for 57; anchors from 8 k-mers; more passes | 3% of auNG for 2.8 cuts; 2%; 0.6% |
| Spans at 40x | 1% of auNG, and a hexaploid of six families had 4.6 cuts for 2.1. So the main job takes no further step |
| Spans in a thin heterozygous sample | 12% of auNG, for 22 cuts in place of 15 |

**What I would try next.** A third of the weight is left in dips where the extensions do not meet, and a base on one read is the limit of every looser rule. Such a base could be confirmed by the cleaned graph, whose repeats are deep. That needs an index of the unitigs that are no anchors.

## The rules for mostly unique genomes, again

[Those](overlapping-ends.md) had two faults. The least overlap grew with the number of tips, and is now 30 bits at any size. They are still off under `-k`: with them on, four tests in `crates/pairs` failed, of which one forbids the join of a chimeric fragment.
And the 48 awkward samples had a quarter more wrong k-mers, all from gaps that one read had closed. Such a gap is now closed by the tips of both sides, and where those differ, the surer one decides.

| Wrong 31-mers in a million, in 18 of those samples | | NGA50 of *S. aureus* |
|---|---|---|
| `a0476b4d` | 224 | 3,954 |
| All that one read has called is kept | 307 | 4,882 |
| It is kept for k bases into a long dip | 262 | 4,772, with every dip as long |
| No base of a join rests on one read alone | 193 | About 4,500 |

The third was built, with every dip as long. The last would be level with SPAdes.

| The least overlap | 28 bits | 32 | 36 |
|---|---|---|---|
| NGA50 of *Listeria*, and its auNGA | 99.5 and 97.4 kb | 89.7 and 92.5 | 89.7 and 91.0 |
| Of *S. aureus* | 4.85 and 6.96 | 4.78 and 6.87 | 4.68 and 6.77 |

Among a million tips, 28 bits would join one in 250 by chance. One join moves the NGA50 of *Listeria* by a tenth, so that did not decide.

On a fresh seed, 18 such samples have 144 wrong 31-mers in a million, for 130 with `a0476b4d`. So a tenth more is left.
Three even PCR libraries of 3 Mb have 18 cuts together, for 23 with `a0476b4d` and 29 before these rules.
