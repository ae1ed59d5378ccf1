# Spans of whole chains, arrays that lost a unit, and a second strain

**[Later rules](piles-for-alleles.md) mend the third awkward set, and lengthen the contigs of deep.**

Scores are genome covered / exact auNG / cuts a Mb, of one run. The trials were switches in a patched copy of the reference, which was not committed.
*Deep*, *genes* and *wheat* are the samples of [thin samples](thin-samples.md), at 12 Mb.

## Thin samples

Each break between two contigs of deep was weighed by what joining them would add to the auNG.

| Why the contig ends | Breaks | It would add |
|---|---|---|
| The next contig is over 800 bases away | 991 | 15% |
| The tips overlap, but the two last anchors have no span | 625 | 15% |
| The extensions do not meet | 421 | 14% |
| Lone anchors lie between the two | 298 | 10% |
| An end is connected to another anchor | 118 | 8% |
| The tips overlap and have one span, but an anchor is short | 138 | 7% |

The last anchor of a chain is mostly one variant, and holds few reads. So the anchor behind it now [passes its spans on](../crates/pairs/src/layout/leads.rs), which takes three more steps. Only thin and mostly unique samples take them.

| Deep | Score |
|---|---|
| `a0476b4d` | 88.0 / 7,713 / 7.1 |
| `7ac1799a` | 90.5 / 9,297 / 6.5 |
| By itself: the spans of four anchors behind | 90.6 / 9,792 / 7.0 |
| That, and one fragment joins short anchors if both are of chains | 90.6 / 10,242 / 7.4 |
| That, or in its place: one fragment joins any that overlap by 30 bases | 90.7 / 10,214 / 8.8 |
| By itself: short anchors from 75% of a copy's depth cross dips | 91.5 / 9,446 / 6.9 |
| All three, with one anchor behind. Four give the same | 91.6 / 10,483 / 7.8 |
| That, and no base of a join on one read of one side, for ten | 91.5 / 10,143 / 6.6 |
| **As built** | **91.2 / 10,172 / 6.7** |

I expected the thinner short anchors to make false joins at dips, and it was the deeper ones, which have two copies. So only those of 60% to 100% cross dips.

| Short anchors that cross dips | Deep | Wheat |
|---|---|---|
| None | 90.5 | 87.8 / 10,713 / 8.4 |
| From 100% | 91.1 / 10,118 / 6.5 | 88.6 / 10,840 / 9.9 |
| **60% to 100%** | **91.2 / 10,172 / 6.7** | **88.4 / 10,863 / 8.7** |
| 50% to 110% | 91.4 / 10,214 / 6.8 | 88.6 / 10,936 / 9.2 |

Wheat had 85.7 / 8,915 / 8.4 at `a0476b4d`, and 7.8 cuts at `7ac1799a`. Eight anchors behind an end that is extended again, anchors from 10 k-mers, more passes and writing thinner lone anchors each gave under 0.2 points and under 1% of auNG.

Longer chains make more switches long. Genes had 10 long ones at `a0476b4d`, 5 at `7ac1799a`, and 6 with the new spans. All that were left had a single fragment against them.

| A join is undone by | Long switches in genes | auNG of deep |
|---|---|---|
| Two fragments, if they outnumber those to open ends | 5 | 10,116 |
| Also one fragment to each of two joins | 5 | 9,524 |
| Also one from each side of a join | 5 | 10,116 |
| **Also one between two anchors of over 2k k-mers** | **4** | **10,103** |
| The same from 65 k-mers on | 4 | 9,783 |

## Tandem arrays of a heterozygous sample

Of 900 arrays, 19 lost a unit. There were two causes, and an allele within the array is behind both.

1. That allele's anchor has few reads, and its extension leaves the array early. The flank's own extension does not find it there. Such a join is now refused if that extension [is still in an array](../crates/rules/src/pairs/arrays.rs) 100 bases on.
2. At the fork, the way that skips a unit of under 95 bases won, since doubts cost up to that. A way straight to the meeting now loses from 36 bases on, once the known doubt is taken out.

| Rule | Wrong | Rightly crossed | What else it did |
|---|---|---|---|
| Neither | 19 | 168 | |
| The longer way always wins, less its doubts | 14 | 193 | `plant` loses 23% of its auNG, and the rice hybrid 38% of its auNGA. A straight way needs fewer joins to hold |
| It wins from 30 bases on | 13 | 192 | `plant` loses 32% |
| The first rule, searching 400 bases | 6 | 122 | |
| **Both** | **2** | **143** | `plant` is as before. The rice hybrid loses 6% of its auNGA. Of 300 arrays of two long units, 210 are crossed for 240 |

The known script then still had one wrong array, whose unit is shorter than k. Searching on at every join mended it, but crossed only 61 of those 300 arrays, and gave two a unit too many. So where the flank finds the anchor, only units under k are sought. That ends five more of the 143.

The two that are left have units of over 340 bases, whose own variants pass for alleles of one place.

## A contaminant at a quarter of the depth

Two of 40 diploids beside a contaminant were written twice, both about 1% heterozygous. The contaminant passed for the alleles of two subgenomes. Peaks overlap at k=63, so the counts are now fitted by a mixture of Poisson distributions.
The share at a quarter of the depth then grows 2.2 times from k=31 to 63 if it is of alleles, and 1.0 times if it is a contaminant. With that test, a shoulder will do in place of the subgenomes' own peak, which mends one tetraploid of 40.

I hoped that it would replace the test for a valley between the peaks. But under GC bias the tail of a diploid's alleles grows with k too, and a diploid of 1.1% was doubled.
The other four tetraploids that collapse are inbred, and have [the reads of a hybrid](bugs/unevenly-heterozygous-diploid-is-written-twice.md). All draw `doubtful-ploidy`. Two diploids of 1% at 14x still have 1.3 times their length.

## Real genomes

In *Listeria*, MEGAHIT crossed 11 of our breaks, five of them in repeats. Most of the other 61 are gaps that no read covers. Ten or so have tips that overlap by 9 to 16 bases.
[The least overlap](../crates/rules/src/pairs/overlaps.rs) again depends on the number of tips, but never exceeds the 30 bits that it was. That alone takes the NGA50 from 85.4 to 99.5 kb. At 22 bits for 24, chance rivals cut a long contig.

**The third misassembly is probably true.** It is the inversion against the reference that other isolates have too. One fragment links the two sides of the repeat there, and none links any other two. No rule was made to remove it.

**A second strain** was the worst case. The real reads were given substitutions at 1% of their bases, unevenly, in 17% of the fragments. Its variants cut the round at k=25 into unitigs too short to be carried, so the dips opened again.

| That mixture | NGA50, kb | auNGA |
|---|---|---|
| MEGAHIT 1.2.9 | 73.7 | 80.9 |
| Before | 45.4 | 49.5 |
| The round at k=25 sets aside a branch of half the depth | 49.7 | 59.0 |
| Also, two reads for one decide in an anchor of up to two copies' depth, and uneven forks there are alleles | 55.8 | 63.7 |
| Also, the last round follows the first | 68.3 | 66.8 |
| The same from two thirds of the depth on | 29.4 | 36.2 |
| **As built: from a third of the depth, only branches of k k-mers or more, not in dips, and no new rule for forks** | **55.4** | **60.5** |

The row before the last left so few variants that the sample no longer passed for heterozygous. The one before that made 10 of 200 inbred arrays lose a unit, and took the warning from three close copies.
Taking uneven forks for alleles in any mostly unique genome gave an even PCR library 5.4 cuts a Mb for 2.4. Letting more tips seek an overlap changed nothing.

A minor variant that had no balanced count was deleted, though nothing showed it to be an error. It is now set aside. That brought back a fifth of the alleles that one awkward diploid had lost.

## The result

The simulated samples have fresh seeds, but for the third of the awkward ones, on which the deleted variants were found. The two real genomes chose the rules.

| Sample | `a0476b4d` | `704f9772` | Asked for |
|---|---|---|---|
| Deep at 120 Mb | 86.3 / 8,707 / 7.7 | 89.4 / 10,558 / 7.3 | 3 points more, and 1.25 times the auNG |
| Long switches in 20 Mb of genes | 12 | 2 | 5 |
| QUAST's NGA50 in kb (misassemblies): *Listeria* and *S. aureus* | 60 (4) and 4.0 (2) | 99.5 (3) and 4.82 (2) | 83.9 (2) and 4.52 (6) |
| Ordinary samples that hold | 10 | 10 | |
| Lost alleles in a million, in three sets of 48 awkward samples | 146, 171, 249 | 150, 164, 257 | At most 250 |
| Their wrong 31-mers in a million | 248, 196, 196 | 249, 198, 190 | |
| Their NG50 in kb | 58.1, 51.2, 49.9 | 58.7, 52.2, 53.9 | |

So deep gains 3.1 points, but only 1.21 times the auNG, where the 12 Mb that chose the rules gained 1.32 times. Why was not traced. The third awkward set misses its limit, as it does with `7ac1799a`, which also loses 257.
The real genomes have 1.12 times the best peer's NGA50.

The main job takes none of the steps for tips, spans or a second genome. In a profile of 10 Mb of `plant` at 40x, the functions that hold these rules have under 1% of the CPU time. Code that was inlined elsewhere is not in that figure.

## What was not mended

**The even PCR library.** The known sample has four wrong places. Three lie within a thin anchor in a repeat, and each is one base. Other series of k and thresholds gave two samples 1.0 to 5.4 cuts a Mb, without a trend.
My guess is that one fragment outvotes another there, since its overlapping mates and their duplicates count four times. That would need fragments to be counted, and not reads.

**`-k`.** With the rules for mostly unique genomes on, four tests in `crates/pairs` fail. Three forbid just what those rules do, and in the fourth a deep molecule falls into pieces, since no round at k=25 comes first. So they stay off.
