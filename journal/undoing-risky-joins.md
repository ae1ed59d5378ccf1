# Undoing the risky joins of mostly unique genomes

## The problem

[The rules for whole real genomes](overlapping-ends.md) were judged by the NGA50 of two bacteria, and by awkward samples whose false joins were not counted. A tester then found that they
[take thin sequence for an allele](bugs/thin-sequence-of-a-haploid-is-taken-for-an-allele.md), [join two copies of a repeat](bugs/ends-in-two-copies-of-a-short-repeat-are-joined.md) and
[let a second strain cut the main one](bugs/second-strain-cuts-the-main-strain-into-pieces.md).

Each rule was put behind a switch, and was kept only if it gained length on real reads and made no false join. The switches were not committed. Contigs were placed by the 31-mers that the true genome has once.
A *far* jump is over 1 kb, or to another strand or molecule, and a *near* one is of 50 bases or more. A *wrong place* is a run of 31-mers that the genome lacks. Lengths are in kb, between far jumps.
The *mixtures* are the real reads of *Listeria*, with substitutions in 17% to 42% of the fragments. Every figure is of one run.

## Alleles

| | Far jumps in MGH 78578 with plasmids at 0.35, 0.5 and 0.6 | In three growing cultures | auNGA of *Listeria*, *S. aureus* and four mixtures |
|---|---|---|---|
| `a0476b4d` | 2 | 0 | 79.1, 5.7, 48.2 |
| `714e4fe5` | 19 | 3 | 98.3, 7.0, 76.6 |
| **No fork is alleles or refuses an end, and an even bubble needs long flanks** | **1** | **0** | **98.3, 6.9, 76.6** |

So the rules that did the harm gained nothing. Later rules of cleaning had taken over their work. I expected to need the depth of the anchors around a bubble, which its fork does not know.
The length of its flanks does as well: the differences of a duplicate lie close together, or near its ends. One flank of 8,000 k-mers gave the same as two of 1,000, and also serves two variants that lie close.
Asking that of uneven bubbles too cost *S. aureus* 1%, and took the auNGA of *H. pylori* beside another strain from 50 to 68.

## Overlaps

| Each on the rules above it | NGA50 of *Listeria* and *S. aureus* | Far jumps in twelve thin pieces of *Arabidopsis* |
|---|---|---|
| `714e4fe5` | 100.9, 4.8 | 32, and 18 with `a0476b4d` |
| **Every open end is a rival** | 100.9, 4.8 | |
| **16 bases and 30 bits; three reads do not outvote two** | 94.4, 4.7 | 19, with 36 bits and the other fixes |
| **At most 20 bases of a join on one read** | 94.4, 4.6 | |
| **The anchors are less than a read apart** | 94.4, 4.6 | |

| Not taken | What it gave |
|---|---|
| 40 bits; no overlap without a span | *Listeria* has 85.1; 65.2 |
| No overlap for an end whose mates lie only elsewhere | No false join less in 16 thin samples, and 5% of the auNGA of the mixtures. It was built in both programs, and taken out again |
| Two fragments for a spanned overlap of under 16 bases, in ample reads | The same on real reads. A simulated tagmented bacterium loses 19% of its auNG, and has no cut less |
| No base of a join on one read of one side | *S. aureus* has 4.3, with 10 wrong places less of 472 |
| An extension keeps nothing that only one read has | 85.1 and 4.2, which is 0.86 of `714e4fe5` |

**The tests that held only under `-k`.** I expected them to pass by default once the rules for mostly unique genomes were off. Three still failed then, since the round at k=25 joins whatever overlaps by 24 bases.
So `a0476b4d` would have failed them by default too. The test of a dip on one read now has a case that only the pairs can close, and that holds by default. So does the test of an overlap under a seed.
The chimeric pair has a twin whose molecules share under 8 bases. In the last test, one true mate leads out of a repeat into the next anchor. The default still makes that join, which is right there. Only the last row above would forbid it.

## A second strain

| auNGA of the main strain | G27, SJM180 | ELS37, Puno120 | COL, RF122 | COL, N315 |
|---|---|---|---|---|
| `a0476b4d` | 77 | 134 | 101 | 10 |
| `714e4fe5` | 18 | 63 | 300 | 51 |
| **Joins are undone only in thin reads** | 53 | 136 | 300 | 849 |
| That, and cleaning leaves the second strain alone | 33 | 122 | 281 | 666 |
| **That first rule, and a neighbour of half the depth is faint** | 120 | 162 | | |

In thin reads, undoing stays: without it, six samples had 15 far jumps for 12. In three tagmented ones it changed none.
But an overlap that pairs contradict must be undone at any depth. So as built, the joins of ends without hits still are, and the four have 98, 162, 300 and 212.
A flag for the joins that an overlap has made would be more exact, and should give the rest back.

## Two copies

| False joins | 200 of R B R B R | The same at 15x | 120 retrotransposons of two copies | At 15x | auNG of inbred `plant`, and under strong GC bias |
|---|---|---|---|---|---|
| `714e4fe5` | 12 | 17 | 8 | 7 | 31.2, 14.2 |
| Odds of -20 for one copy end a contig | 0 | 11 | 0 | 4 | |
| Odds of -5 | 0 | 3 | 0 | 0 | 27.7, 11.8 |
| That, only across a gap | 0 | 3 | 0 | 0 | 30.8, 13.6 |
| **That, only across over 100 bases** | 0 | 3 | 0 | | |

## The result

These 58 samples have seeds that chose no rule. Their genomes are 16 real bacteria and pieces of *Arabidopsis* and rice, most of which did. They were run before the last change to undoing.
Each cell has `a0476b4d`, `714e4fe5` and these rules.

| Samples | Far jumps | Near jumps | Wrong places | 31-mers in no contig, thousands | NGA50 |
|---|---|---|---|---|---|
| 16 growing cultures, with further molecules at 0.6 | 0, 3, 0 | 1, 1, 1 | 5, 5, 5 | 2.4, 8.9, 2.4 | 215, 214, 212 |
| 16 bacteria at 9x to 15x | 2, 1, 1 | 2, 2, 2 | 270, 283, 272 | 54, 43, 46 | 76, 97, 91 |
| 16 tagmented ones | 1, 6, 2 | 4, 6, 5 | 241, 239, 229 | 105, 96, 100 | 66, 76, 75 |
| 6 plants at 9x to 30x | 1, 6, 1 | 6, 5, 2 | 181, 200, 193 | 46, 38, 40 | 73, 90, 86 |
| 4 pairs of strains | 5, 3, 3 | 9, 4, 4 | 18, 21, 14 | 3.2, 0.7, 0.7 | 62, 58, 116 |
| All | 9, 19, 7 | 22, 18, 14 | 715, 748, 713 | | |

| Real reads, by QUAST 5.2 | NGA50 | Misassemblies | Mismatches in 100 kb |
|---|---|---|---|
| *Listeria* | 60.0, 99.5, 85.4 | 4, 3, 4 | 27.4, 26.8, 28.2 |
| *S. aureus* | 3.95, 4.82, 4.65 | 2, 2, 2 | 6.9, 7.6, 6.9 |

*Listeria* keeps only 0.86 of its NGA50, since the overlaps of 12 to 15 bases are gone. Its fourth misassembly is the other side of [the inversion that is probably true](chains-arrays-and-strains.md#real-genomes).

**What is left.** Stretches of a thin plasmid that are 2% from the chromosome's can pass for minor variants. At a quarter of the depth, 7,400 of their 31-mers were not in the contigs, for 2,900 with `a0476b4d`. They made no false join.
And thin duplicates with one difference in 60 kb of the genome make the whole sample pass for heterozygous, as in `a0476b4d`.

## What an option asks for

**`-k`.** Eight molecules of 5 kb were read at 7x beside a genome at 40x. `-k 91` asks for the graph at that k, which such reads do not have. `-k 25,91` asks for both rounds, and keeps them.

| Bases in no contig, and in no file | Beside a haploid | Beside two subgenomes |
|---|---|---|
| The default | 500, 500 | 2,900, 900 |
| `-k 91` | 14,300, 6,100 | 10,300, 4,000 |
| `-k 25,91` | 700, 600 | 400, 200 |
| `-k 91` with piles, which was not taken | 4,300, 1,600 | 1,700, 700 |

Piles would take away the only way to get one plain round, and keep less than the series does.

**Adapters in a matrix.** `count` promises the exact counts of the reads as given, which equal KMC's, and `matrix` is a function of those. A table has no strands, so a filter by strand would need another format. Trimming the reads first removes adapters.
