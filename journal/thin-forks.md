# Forks that are read thinly, and what the other false joins are

Scores are exact auNG / cuts a Mb / misjoins, of one run. A misjoin is a jump of over 1 kb between two blocks of unique 63-mers. Samples are `plant` at 0.5% and 40x, unless stated.
The trials were switches in the rules, and were not committed.

## The problem and its cause

Reads of 2x250 had [5.4 cuts a Mb](false-joins.md#on-three-unused-seeds), where the aim was 3.1. Each cut of 6 Mb was listed with its anchors, their depths and the verdict of each end.
Most lay at a short anchor whose fork had been taken for alleles. Many of those had 0.25 to 0.7 of a copy's depth, and their branches half of that.

Some families of repeats are read thinly in all copies, by more than the correction for GC allows. The odds of one copy against two grow without limit as the depth falls. So
two thin copies were the surest alleles of all, and outweighed even the finding that the branches lead to different places.

## The options

These were chosen on other samples, and then run on five fresh ones.

| Rule | 24 Mb | 2x250, 16 Mb | 22x, 10 Mb | GC bias of 8, 8 Mb | 70x, 8 Mb |
|---|---|---|---|---|---|
| `4f0f696` | 15,962 / 4.1 / 40 | 14,920 / 10.4 / 96 | 8,700 / 6.6 / 16 | 7,647 / 16.7 / 34 | 16,623 / 10.5 / 46 |
| Before | 25,196 / 3.5 / 27 | 31,081 / 4.6 / 37 | 12,317 / 7.6 / 12 | 10,082 / 22.2 / 66 | 33,724 / 7.6 / 35 |
| A fork counts as having at least one copy's depth | 25,010 / 3.1 / 23 | 30,595 / 3.3 / 24 | 12,363 / 7.4 / 12 | 10,108 / 17.8 / 44 | 35,161 / 6.1 / 27 |
| So does every unitig, in all rules | 24,855 / 3.2 / 21 | 30,689 / 3.3 / 24 | 12,402 / 7.5 / 12 | 10,119 / 17.8 / 44 | 35,161 / 6.1 / 27 |
| That, and parting counts for 350 in place of 250 | 24,524 / 2.9 / 16 | 29,857 / 3.1 / 21 | 12,401 / 7.5 / 12 | 10,136 / 16.3 / 34 | 34,892 / 4.4 / 15 |
| Branches that part are never alleles | 24,542 / 2.8 / 14 | 29,555 / 3.2 / 19 | 12,316 / 7.6 / 12 | 9,934 / 15.5 / 29 | 32,758 / 3.9 / 10 |

**The last is the simplest and halves the misjoins, but it was not kept.** It failed four tests. At 2%, true alleles stay apart for more anchors than a route has, and a diploid was written
1.44 times although its size was given. Three close copies and `plant` itself fell under their floors too. The first rule failed three if parting counted for 350.
It is the thing to try next, with longer routes, or only where few k-mers are alleles.

**The first rule was kept, at 95% of a copy.** At 100% it exceeded the ceiling for duplication in `heterozygous_plant`, by under 0.001. So that figure was set by a test.

| Also tried, on 2x250 at 6 Mb unless stated | Result, for 29,539 / 5.4 / 21 before |
|---|---|
| A k of 95 for 109 | 24,217 / 2.6 / 3 |
| Anchors from 0.9 k | 27,397 / 2.4 / 9, and 2x150 lost 9% of its length |
| Stepping over an anchor that forks at both ends, if neither fork meets again | 29,531 / 4.8 / 19 |
| Odds against a fork with a dead end, beside the first rule | 27,441 / 3.0 / 8, and 2x150 lost 18% |

## The rule that was kept, on samples drawn afterwards

| Sample | Before | Now |
|---|---|---|
| 12 Mb | 25,550 / 3.5 / 13 | 25,693 / 3.3 / 9 |
| 2x250, 12 Mb | 38,510 / 2.2 / 18 | 37,743 / 1.8 / 11 |
| 70x, 6 Mb | 34,391 / 4.2 / 14 | 34,923 / 4.0 / 13 |
| 16 samples of 20 Mb with 5x HiFi: all misjoins, and the geometric mean of NGA50 | 96; 1,153 kb | 79; 1,171 kb |

None of those 16 had a misjoin with 5 kb on both sides, before or after, so they show no gain there. At 70x, 8 of the 13 are that long.
Two of the manual's single runs got shorter: the N50 of 2x250 with inserts of 550 from 45 to 39 kb, and that with 5x HiFi from 686 to 582 kb.

## The rice hybrid

QUAST counts 36 misassemblies before and after, for 21 at `4f0f696`. The NGA50 is 57.5 kb, for 52.1 before and 28.6 there. Without alleles that part it was 31 and 37.6 kb.

Of 49 jumps against the first parent, the second parent runs straight through 37, so those are its own structure. At `4f0f696` that held for 27 of 28. Several of the other 12 lie
within transposons, where the blocks are ambiguous. But **at least one is a true misjoin, and four more look like it,** which is more than [was said before](false-joins.md#the-rice-hybrid).
The one that was traced runs through an anchor of 546 k-mers with 1.3 copies' depth, whose forks were both taken for alleles. A transposon that each parent has in another place has the depth of one copy.

## *A. lyrata*

Of the places that one version joins and the other does not, `4f0f696` joins 6 and today's rules 12. The six happen to lie in longer contigs. Five were looked at: three are repeats of
two copies and 525 to 620 bases, at the limit of what a pair reaches, one is a tandem repeat, and one is an anchor whose reads disagree. No rule was changed.

The NGA50 of 210 kb for 223 is chance. On six fresh sets of reads, `4f0f696` has 192 to 223 kb, with a mean of 210 and four misjoins in all. Today's rules have 202 to 257 kb, with a mean of 223 and one misjoin.
Their mean auNGA is 3% less, at 266 kb for 275.

## Thin reads

Of 77 cuts in 10 Mb at 13x, about a fifth are single wrong bases, mostly in a dip between two anchors, and each makes two cuts. Most of the rest are joins through anchors of up to k k-mers with two to
ten reads on each side. Stepping over more of those gave 7.1 to 7.5 cuts for 8.3, but covered 0.2 to 0.9 points less, where 91% is an aim too. Nothing was changed.

## Cuts with long reads

The [11 cuts a Mb at 16 Gb](sixteen-gigabases-again.md) could not be looked at again. In 20 Mb of inbred `plant` with `--families-per-mb 0.08` and 5x HiFi, the contigs of over 20 kb had no misjoin and 32 small errors.
26 of those lie in five arrays of AAG, and most are indels of one base. Only 6 of the 32 are in lower case, probably because some tile of such an array supports almost any variant.
That three of the six contigs at 16 Gb were exact, and the others had all 38 cuts, fits such clusters but does not prove them.
