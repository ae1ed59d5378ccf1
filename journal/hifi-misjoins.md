# HiFi alone: the misjoins at 16 Gb, lost alleles, and links

[16 Gb of `cereal`](hifi-and-hi-c-on-64-hosts.md) seemed to have 363 misjoins, and a rule against them changed nothing. Each figure here is one run, on a machine with three times as many tasks as cores.

## Four fifths were the judge's

The guess had been one stray read at a dead end. But the blocks of that run showed strays amid contigs whose two sides were collinear to the base, and a "misjoin" that was exactly the length of a missing telomere.

**The control.** For each contig with a misjoin, the true genome was cut out along its longest block, for 300 kb around each cut. These 248 pieces have no error.

| `simulate --place-contigs` | Misjoins in the true pieces | In an assembly of 150 Mb |
|---|---|---|
| By landmarks alone | 305 | 9 |
| A cut stays only if the bases fit the stray place better than the neighbour's continuation, and organelles are not placed | 0 | 0 |

A landmark is one k-mer in a kilobase that no other *landmark* equals. The other copies of a repeat have that k-mer too. Among 30 copies, one has five more landmarks than the true one by chance, and that bought a cut.
Of the 363, the control has the same stray place for 290. The other 73 include the mitochondrion, which was placed on its insertions in the chromosomes, and, by their look, more cuts by chance. The contigs were not kept, so those could not be judged again.

The judge does not see a change of place within an array, whose k-mers are no landmarks.

## The real ones

To trace them, the reads were cut as they were simulated, and the rules ran on their tokens with each read's true place. That needs 0.5 kB a read. A misjoin is then two neighbours in a draft that do not overlap in the genome.
That program was not kept. It counts more than is wrong, since a read of an equal copy spells the right bases.

| Sample | Misjoins with 300 kb on both sides, before | After | Within 30 kb of the end of a long contig | In contigs of under 100 kb |
|---|---|---|---|---|
| 900 Mb at 25x, with as many copies for each family as at 16 Gb, on average | 1 | 0 | 7 | 55, nearly all in ribosomal DNA |
| 120 Mb at 25x with 360 duplications that are under 0.1% apart, 70% of them tandem | 1 | 0 | 3 | 5 |
| 240 Mb of the same at 16x | 3 | 1 | 20 | 29 |

The last two columns are from before, and moved by at most two. The rule was made on these samples. No long contig was joined through a young transposon.

**All five long ones skipped one copy of a tandem duplication.** So did three of the four long shifts at 16 Gb, by 56, 78 and 109 kb. Two of those missing stretches were written as circles of just that length.
The copies make a loop, which is opened. That leaves a bubble: through the loop, or past it by one arc. A way lost if its *least* support was a third of the other's. Among 30 reads one is that thin by chance, and the way past has no read that could be.
That test no longer applies to ways that differ by 15 kb and by 30 reads. The auNGA rose by 0.1%, 6% and 2%.

**Open.** In the one that is left, reads of one copy were contained in those of the other. Both true ways became tips, and were removed.
The misjoins near ends are in duplications too. The contig passes through a stretch in which the copies are equal, and ends a read or two into the other.

## Lone alleles

Six random diploids of 4 Mb had 786 SNPs, at 18x for each haplotype. The losses had four causes.

| Cause | Rule |
|---|---|
| A read's support is the least along it, and a few reads of the allele are corrected to the other. The median of a path fell under a quarter of the usual | The best read of the path counts |
| The median of the runs of TCCC and TTCC, with a few errors, was TCC. That was a wrong base in the contig | A spelling that has more reads than the median, and enough for an allele, takes its place |
| Only the 31 best reads were asked for a second spelling, and 6 against 19 were too few | All are asked |
| The variant moves a cut, as from A\|CC to AA\|C. Each stretch then had half of it | Two variants that touch are voted on as one |

| A removed path needs | Lost, with the second and third rule | Alternates of the inbred 120 Mb, in compressed Mb |
|---|---|---|
| A median support of 25%, as before | 9 | 7.9 |
| The same, and one read may be a path if it has arcs on both sides | 9 | 8.0 |
| A median of 20% | 2 | 12.4 |
| A median of 15% | 1 | 17.6 |
| An upper quartile of 25% | 3 | 9.8 |
| A greatest of 20% | 1 | 14.9 |
| **A greatest of 25%** | 2 | 10.7 |
| The same with the fourth rule | **1**, which 7 reads of 20 have | |

In that table, a second spelling needed a quarter as many reads as the consensus. That wrote an error of 15% of the reads as an alternate, so it is a third again, which loses one more.

The line was chosen on those seeds. **Six fresh ones lose 6 of 786, where the rules before lose 19.** Each of the six is in at most nine reads.
On a fresh `cereal` of 150 Mb, the alternates grew from 10% to 13% with the quarter. The contigs kept their auNGA, and had 1.1 cuts a Mb for 1.0.

## Links

Cleaning removes the reads of a repeat of three copies from its flanks, and lays them out afterwards, so no arc led from one draft to the other. An end now remembers the reads that it overlaps by the arcs that the graph had at first.
It is linked to the contig that has one of those among its outermost three. Three chromosomes with one repeat of 40 kb have their six links in five seeds of five, where four seeds had none.

## Time: what stands in the way of a hundredth

On an inbred genome with few repeats, thresh takes 1/70 to 1/84 of hifiasm's processor time, so 16% to 30% must go. No change was made, and hifiasm was not run again. These are the seconds of 6 Mb of random sequence at 25x, before these rules.

| Ingest | Cut | Correct | Again | Overlap | Layout | Consensus |
|---|---|---|---|---|---|---|
| 0.29 | 0.38 | 0.87 | 0.53 | 0.54 | 0.10 | 0.57 |

By function, the cutter has 17%, the kernel 15%, comparing 11%, shuffles 8%, sorts 7%, seeds 6%, copying 5%, allocation 4%, and votes and overlaps 4% each.

| Design | Measured | Why not |
|---|---|---|
| No second round for a read whose long seeds all have the count of one copy | That is 90% of the reads, and the round changes 10 of those 8,976 | The whole round is 16%, and its seeds must still be counted. It also changes contigs, and the round gives the labels that group the reads |
| One node for the default three | 2.5, 2.9 and 3.2 s, for 3.3, 3.7 and 3.4 | A job would not survive a process |
| Keeping each read's cuts for the consensus | The second cutting is at most half of the cutter's 17% | It was not built. It would store and send 0.5 kB more for each read |

The first and the last together could take a fifth at most, which reaches a hundredth only for the best of the four samples.
