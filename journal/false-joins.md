# Fewer false joins, and longer contigs from the last read

Scores are genome covered / exact auNG / cuts a Mb, of one run. The trials were switches in a copy of the reference that kept its graph between runs, and were not committed.
Each row was measured on the rules as they then stood, so rows do not add up. A count of 30 to 100 cuts is uncertain by a tenth to a fifth.

| Sample | What it is |
|---|---|
| thin | Inbred `plant`, 12 Mb at 13x |
| thin wheat, outbred, deep | A hexaploid that is mostly transposons: 12 Mb at 12x, 10 Mb with 0.3% heterozygosity, and 20 Mb with only six families |
| heterozygous | `plant` at 0.5%, 10 Mb |
| tagmented | Inbred `plant`, 6 Mb at 30x, with inserts of 220, strong GC bias and 15% duplicates |

## The problem

[The routes](routes.md) had raised the cuts of outbred from 3.6 to 6.4 a Mb, deep had fallen under its floor of 88%, and [the single round](piles.md) had cost tagmented 9% of its auNG.

Each cut was narrowed to the shortest word of its contig that the genome lacks, and listed with the anchors there and their true numbers of copies.
**Most cuts are false joins through a short anchor of two copies:** 45 of 50 in outbred lie at a join, and 76 of 125 in thin. The earlier finding that four fifths of thin's lie within an anchor was wrong.
A piece ends where it first differs, which after a false join is inside the next anchor. Only 40 are made by the graph.

## Anchors of two copies

A decision tree over 107,000 joined anchors of the thin samples put one feature first: whether an extension had stopped because its reads disagreed. That held for 55% of the anchors with two copies, and for 1% of the others.
The layout had ignored it. Forks of the graph added next to nothing, so the pairs still need no links.

| Rule | Sample | Without | With |
|---|---|---|---|
| Step over an anchor whose first extension stops so, unless its odds of one copy are high | thin | 88.1 / 7,489 / 11.5 | 88.0 / 7,450 / 8.8 |
| Its final extension too | thin | 90.1 / 7,961 / 6.7 | 90.1 / 7,954 / 5.9 |
| Step over one of under 4k/5 k-mers whose depth favours two copies | thin | 90.1 / 8,264 / 7.8 | 90.1 / 8,230 / 6.6 |
| Among alleles, one of up to k k-mers that is disputed on both sides | outbred | 93.0 / 15,512 / 5.2 | 92.8 / 15,024 / 3.0 |
| A far way on is seldom the allele of a near dead end | outbred | 92.8 / 15,734 / 3.3 | 92.8 / 15,726 / 3.0 |
| One allele has no alleles in a satellite | `plant` at 0.5%, twice 3 Mb | 6.2 cuts | 4.8 |
| With pairs, a bridge of the graph has no base that only one read holds | thin | 88.1 / 7,489 / 11.5 | 88.0 / 7,470 / 10.2 |
| **Deleted:** a short anchor is not joined by its own extension alone | thin | 89.7 / 7,895 / 10.0 | 89.5 / 7,532 / 9.1 |

| Not taken | Why |
|---|---|
| Leaving the disputed end open, in place of stepping over | 6,993 / 8.9 on thin, where stepping over costs no length |
| Counting the sites at which reads disagree | A further 0.4 cuts in outbred, for a new field in every extension |
| Anchors from 3k/4 among alleles, as before the routes | 14,528 / 3.5 on outbred |
| No bridges at all | At k=67, 84.5 / 6,384 / 9.1 for 84.8 / 6,811 / 11.4 on thin wheat |

**Samples that I had not tuned on caught mistakes.** At 13x a sample of 0.5% is not collapsed, and its alleles disagree everywhere: the first rule took it from 86.0 / 1,299 to 81.9 / 950.
So that rule is off wherever the graph would have shown alleles in deeper reads, which gives 88.6 / 1,466. And the rule for satellites broke the one contig of real human reads, until it was held to anchors of about k k-mers.
At 1%, a dispute on both sides is usual: that rule cost a tenth of the auNG and the places of 59 alternates in 896, so it is off where most k-mers are alleles.

## The last read

Of the ends of long contigs, many had an extension that ran 30 to 80 bases into the true neighbour, and so lacked a whole k-mer of it. Often one read went on.
A hit by one pair had been [refused](routes.md#thin-samples), since a chimeric fragment could make it. But the read now only *names* an anchor that two reads have entered by 16 bases, and no base of its own is written.

| Exact auNG / cuts | Before | With the last read |
|---|---|---|
| heterozygous | 20,562 / 2.8 | 23,168 / 3.1 |
| tagmented | 3,871 / 11.4 | 4,692 / 11.2 |
| thin | 7,667 / 8.6 | 8,348 / 8.0 |
| outbred | 15,128 / 3.2 | 16,289 / 3.9 |
| deep | 15,405 / 1.8 | 16,305 / 2.1 |

A mate must also have agreed with others for 32 bases, which costs about 1%. I added that when the test of chimeric pairs failed, but it failed without its chimera too:
a true read with an error had passed its filter, and held the 60 bases that both chromosomes share. Those reads are now exact.

Another test added a condition. In a repeat of nearly equal copies, one wrong base named another copy's anchor.
An end now refuses a far neighbour that its own extension should have found. For near neighbours too, that cost thin wheat 5% of its auNG, and among alleles 40%.
That risk grows with the number of equal copies, and was not measured above 20 Mb.

## What is written

Of the short anchors that were joined to nothing and were not written, 905 of 908 were true in thin, and 1,438 of 1,441 in deep. They had been asked for mates on both sides, which thin reads and long inserts cannot give.

| Rule | Sample | Without | With |
|---|---|---|---|
| Such an anchor needs only the depth of one copy | deep | 87.7 / 15,623 / 1.6 | 89.7 / 15,631 / 1.9 |
| | thin | 88.1 / 7,489 / 11.5 | 89.5 / 7,494 / 11.6 |
| A flank goes on over a dip of up to 16 bases | thin | 89.6 / 8,333 / 6.3 | 90.1 / 8,374 / 6.8 |
| Not taken: short anchors cross such dips too | thin | 90.1 / 7,954 / 5.9 | 90.9 / 8,018 / 6.0 |
| | thin wheat | 83.7 / 7,347 / 7.0 | 85.1 / 7,475 / **10.9** |

The old demand had also kept out the errors of a deep circle. Those are dead ends or fail the test, although they have five reads or more, so cleaning now leaves them out.
**A fresh seed of deep then had 5.4 cuts, for 2.2.** Its largest family is younger, and 78 contigs of under 400 bases were errors of it. Only 8 of those had 85% of one copy's depth, against four fifths of the true ones.
So without mates on both sides an anchor needs 88%, unless the sample is thin. That leaves 2.7 cuts, and 92.9% covered for 92.3%.

A k of 67 covers a point more at 13x, but likewise gives thin wheat half as many cuts again. Real wheat has larger families than either sample, so its figures decided.

## The depth of one copy

- **Three close copies** were collapsed into contigs of 4 to 8 kb. GC bias was measured on the peak of the alleles, which was taken for half of a copy where it is a third, so all depths came out 1.5 times too great.
  They now give 14 to 27 kb, and 1.1 to 1.2 copies for 1.4 to 1.6. Their estimated size is still 1.2 copies, for the same reason in `measure/one_copy.rs`.
- **A diploid of 1.4% at 19x** had a guess between its two peaks, which a true size did not move, since it was within 1.4 times. Now it does.
- **Real wheat at 13x** had lost the round at k=25, because its wide peak passed for subgenomes and was too thin for the check at k=63. That check now uses 21 and 43 there. Its ten variants at half depth then turned off the rule for disagreement, and two copies of a repeat were joined. So that takes 32.
- **Deep samples lost thin stretches.** At 79x, k was 117, and what was just too deep for a pile had under three reads for each k-mer. Beside piles, k now keeps a third of the coverage of their marks.

**Uneven subgenomes 2.5% apart are still collapsed.** I squared the divergence at k=31 and divided it by that at 63, which gave them 1.5% and 2.0%, and the rice hybrid 1.1% to 1.3% by its depth. That kept them apart.
But among 48 random samples it wrote a diploid of 0.8% beside a contaminant twice. Real diploids are uneven too, and far more common, so it was dropped.

## The rice hybrid

QUAST still counts 36 misassemblies against the first parent, where `4f0f696` has 21 on these reads. A contig that is twice as long crosses more places at which the parents differ.
The breaks that lie within 200 bases of a break against the second parent too are one at `4f0f696`, two before these rules, and one now.

## The test of merged mates

It compared medians on 600 kb, and failed again when the unmerged contigs grew. It now uses 3 Mb, and holds the N50, the exact NG50 and the exact auNG to the same 85%, and the bases covered to 99%.

## On three unused seeds

Each sample has 20 Mb, at the seeds 1401 to 1403.

| Sample | Covered, % | Exact auNG | Cuts a Mb |
|---|---|---|---|
| `plant` at 0.5% | 97.5 to 97.7 | 22,793 to 24,770 | 2.7 to 3.4 |
| Inbred `plant` | 97.2 to 97.5 | 28,755 to 30,079 | 0.7 to 1.2 |
| The same at 13x | 90.7 to 91.6 | 9,429 to 9,944 | 6.3 to 8.6, where the aim was 5.5 |
| outbred | 91.4 to 93.8 | 15,907 to 17,773 | 2.9 to 3.2 |
| tagmented | 90.5 to 91.9 | 4,436 to 5,098 | 7.7 to 9.9 |

Of 30 ordinary samples, 27 hold every floor. One inbred hexaploid has 1.5 cuts, for 1.1 before and a limit of 1. Two of deep cover under 88%: one just under, and one 85.5% with 2.6 cuts, where `4f0f696` has 86.7% and 2.7.
Of three times 48 small samples, one set loses 259 alleles in a million, for 239 before and a limit of 250.

Reads of 2x250 at 0.5% have 5.4 cuts for 6.1, on 10 Mb, and so miss the aim of 3.1. By QUAST, real wheat has an NGA50 of 5,915 and 93.7% again, with no misassembly.
