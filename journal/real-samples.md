# Heterozygous, thin and uneven samples

**The rules for alleles in this entry are gone.** They are now [decided place by place](alleles.md).

## The problem

`1e8ecc8` wrote both haplotypes of an outbred genome in pieces, and had the lowest N50 of four assemblers on each real
sample. [Pairs](pairs.md) alone do not help: every heterozygous site is a disagreement, and looks like a two-copy repeat.
Threading without any rule for alleles scored 96.5 / 1,493 / 3.9 on `outbred`, with a duplication of 1.77.

Scores are genome fraction / exact auNG / cuts per Mb, one run each, and NGA50 by QUAST for the real reads.

## Collapsing alleles

Alleles are found in the same step as repeats. An end with two neighbours is a repeat, unless it has the depth of one
copy and all neighbours but the deepest have clearly less. Then those are the other allele, and are stepped over. That
needs no simple bubble, so it works for indels, for clusters of variants and inside repeats. Two homoeologues each have a
copy's depth, and the unitig that they share has two, so they fail both tests.

| `outbred`, k=95, in the prototype | Score | Duplication |
|---|---|---|
| Setting alleles aside | 95.8 / 5,910 / 12.2 | 1.07 |
| Also extending through any disagreement if the anchor's depth is nearer to one copy than to two | 95.2 / 7,305 / 11.4 | 1.06 |
| Only if one copy is far more likely (A-statistic of 10) | 95.5 / 7,644 / 11.3 | 1.06 |
| With two rounds of setting aside | 95.5 / 9,222 / 12.3 | 1.06 |

**The cuts.** I expected them to come from extending through disagreements, but turning that off left them as they were
(10.5 against 10.2, on a fresh seed). Of eleven changes tried one at a time, only one lowered them without losing
contiguity: longer anchors. Heterozygous sites cut repeats into short unitigs that three or four haplotypes share, and 20
k-mers cannot tell that from two. With anchors of k/2 k-mers, 95.3 / 8,420 / 10.2 became 94.9 / 8,825 / 6.5. Blocking every
end whose reads disagree gave 4.9 cuts, and an auNG of 2,181.

Refusing to take a disagreement in a tandem repeat for alleles cut the real human sample from 67,931 to 23,077, because
its microsatellites are heterozygous. So when alleles are collapsed, a tandem repeat has the length that most reads give it.

## What `--haplotypes auto` looks at

A single substitution makes unitigs of exactly k k-mers. If they have half of a copy's depth they are alleles, and if they
have all of it they tell subgenomes or repeats apart.

| Sample | Depth of one copy | Half : full | Collapsed |
|---|---|---|---|
| `wheat`, inbred | 10.3 | 223 : 9,323 | No |
| An inbred tetraploid, 2% apart, at 40x and at 12x | 10.2 and 6.7 | 23 : 812 and 800 : 3,354 | No |
| *V. cholerae* at 12x | 5.4 | 52 : 81 | No |
| The real wheat reads, 13x | 7.4 | 10 : 11 | No |
| A hexaploid, 0.1% heterozygous | 11.2 | 6,050 : 4,759 | Yes |
| `outbred` | 13.4 | 28,841 : 9,337 | Yes |
| The real human reads | 11.5 | 53 : 9 | Yes |

The first rule, a ratio of 1 to 3, collapsed the bacterium and the real wheat, which cost the wheat 4% of its genome. Below a
depth of 9 the ratio must now be 3 to 2.

At 1% heterozygosity most k-mers hold a variant, so the usual depth is one haplotype's, and nothing was collapsed. The
k-mers at twice that depth give the distance between the two sequences, and under 1.4% they are taken for haplotypes. No
short-read evidence tells such a diploid from a tetraploid whose subgenomes are that close: `--haplotypes keep` is for that.
**The result there is poor:** 95.6 / 4,559 / 24.2 with a duplication of 1.16, on a 5 Mb diploid full of transposons,
against 98.9 / 4,849 / 3.3 and 2.00 with both haplotypes kept. At 0.5% it is 96.1 / 6,480 / 7.1 and 1.09.

## The simulated plant

`plant` at 20 Mb is 0.5% heterozygous, with indels, GC bias and duplicates. Its long unitigs gave a copy's depth as 14.3,
since many belong to one haplotype, and it scored 95.7 / 4,742 / 11.4 with a duplication of 1.23. The estimate is now moved
to the middle of its peak, 16.0, which gives 95.2 / 6,224 / 14.8 and 1.11. Four rounds of setting alleles aside gave 7,298
with 17.6 cuts, and were not kept. **So heterozygosity of 0.5% and more still costs several times the cuts of `outbred`.**
Their cause has had no census yet, and is the next thing to look at.

## Thin and uneven coverage

k follows from the coverage of the thinnest sixth of the k-mers rather than from the mean. That changes nothing for one
clean peak, and takes `outbred` from k=97 to 89.

Thin reads have too few mates to bridge all gaps. A round at k=25 first fills them, unless the genome is mostly repeats.

| Exact auNG | One round | k=25 alone | 25, then the chosen k |
|---|---|---|---|
| *V. cholerae*, 2x100 at 12x | 6,236 | 14,536 | 12,792 |
| *V. cholerae*, 2x150 at 8x | 8,739 | 13,775 | 14,470 |
| *V. cholerae*, 2x75 at 30x | 215,502 | 192,303 | 215,502 |
| Human, 2x150 at 15x | 118,972 | 112,356 | 244,764 |
| `thin` | 4,805 | | 4,827, so it is not done |
| The real wheat reads (NGA50) | 2,568 | 4,594 | 3,697 |

**The real wheat misses its bar of 5,000.** Its 150 kb were selected by mapping and have few repeats, so the least k is
best, which is not so for a whole wheat. In the prototype, letting a single read carry an extension raised its N50 by 39%. That
doubled the cuts on `thin` and lets one chimeric pair make a join, so it is not done. Deeper or shorter anchors changed nothing.

The thin bacteria have 34 to 42 cuts a Mb, against 23 to 65 before. They were not examined. Rescue at a small k can take
a wrong base from a single read, which is the likely cause.

An organelle of 40 kb at a hundred times the depth of a 5 Mb hexaploid came out without a cut. Base qualities are not
used: batches do not keep them, and no census has yet pointed to them.
