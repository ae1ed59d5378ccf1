# HiFi alone: haplotypes that differ in one base of 3,000 to 20,000

**The rule for the full depth, which `6c629128` has, [is withdrawn](#why-the-first-rule-is-withdrawn), so a nearly inbred sample is still written up to 1.24 times.** The figures after the change include that rule.

A tester found two wrong answers between the inbred samples and the heterozygous ones that [purging](hifi-right-contigs.md#haplotypes-and-subgenomes) had been made for.

## A nearly inbred sample was written up to 1.24 times

Its graph is a chain of bubbles. The long ways that cleaning removes go to purging, which keeps them unless the two ways together are too thin for two copies.
That was judged against the upper quartile of the drafts' depths, but nearly every window had lost reads to a bubble. In the tester's sample it was 2,073, where both ways together had about 2,900.
The full depth is now at least the median of the windows with the weight that was removed beside them.

The other design purged any path whose two ends the graph led to the two ends of its run. It did as well on nine samples: the tester's had 9.40 Mb, for 9.41 and the earlier 11.22.
It was dropped, since two true copies with equal flanks make such a bubble too, and only their depth tells.

## A stretch was in no contig

At 0.03%, the haplotypes cross every 100 kb or so, and some drafts have only 30 kb. The overlap of such a draft with its *neighbour* filled two sections, and passed for a run.
The draft was then purged whole, or its rest was too short to keep, and its allele had been purged in its favour.
A run that is too short to join is now ignored if its draft goes on beyond the other's end for longer than the run is. The graph's links then lead through the draft.
Limiting that to overhangs of under 60,000 compressed bases changed none of 15 samples.

## Fresh seeds

The rules were final before these were made. `cereal` has 9 Mb and two organelles of 45 kb, with seeds 9101 and 9102. A cell has the megabases of the contigs, and their number.

| Heterozygosity, depth | Before | After |
|---|---|---|
| 0, 15x | 9.08 in 9; 9.09 in 8 | The same |
| 0, 25x | 9.06 in 8; 9.11 in 9 | The same |
| 0.007%, 15x | 10.10 in 29; 9.61 in 17 | 9.30 in 17; 9.19 in 10 |
| 0.007%, 30x | 11.23 in 60; 10.66 in 30 | 9.48 in 32; 9.26 in 10 |
| 0.03%, 30x | 9.10 in 8; 9.05 in 9 | The same; 9.10 in 8 |
| 0.1%, 30x | 9.10 in 7; 9.09 in 5 | The same |
| 1%, 15x | 8.87 in 7; 9.05 in 6 | 8.96 in 8; the same |
| 1%, 25x | 9.00 in 5; 9.00 in 5 | The same |

The new contig at 1% has the first 61 kb of a chromosome, which had been in none. Of the truth's 40-mers that begin with ACGTC, no sample lacks more than before.

| 6 Mb of `cereal` at 25x, seed 9110 | Before | After | 40-mers lacking, before and after |
|---|---|---|---|
| Three subgenomes 0.2% apart, inbred | 6.03 in 8 | The same | None |
| Three 0.5% apart, at 0.007% | 6.76 in 28 | 6.16 in 18 | 0.36%, 0.37% |
| Two 0.5% apart, at 0.007% | 7.35 in 29 | 6.10 in 11 | 0.29%, 0.29% |
| Three 1% apart, at 0.03% | 5.99 in 14 | 6.05 in 12 | 1.58%, 1.19% |

The other haplotype's alleles alone account for about 0.2% and 1%.

Of 3 Mb without repeats at 0.03% and 30x, seeds 1 to 6 had four stretches in no contig, and now have none. Seeds 9101 to 9106 had two, of about 26 and 5 kb.

## Open

- The stretch of 5 kb, with seed 9101, still lies between two contigs. It was not traced. What a long run leaves of a draft is dropped if it is under 50,000 compressed bases and joins nothing, which could do that.
- At 0.007%, the contigs still have 1% to 4% more than the genome and its organelles. In the worst sample, that is some 20 contigs of 17 to 62 kb, most at half of the depth.
- Nothing above 9 Mb was run with these rules, and no real reads.

## A larger sample

`cereal` of 120 Mb at 25x (seed 28131) chose no rule. With a heterozygosity of 0.00007 it was written as 141.5 Mb in 368 contigs, and is now 121.9 Mb in 88. Its NGA50 stays 21.1 Mb, and its misjoins fell from 13 to 9.
The inbred one has 120.4 Mb in 44 contigs, with one misjoin, both before and after.

## Why the first rule is withdrawn

A second tester tried two subgenomes that are 0.2% apart, with a heterozygosity of 0.0001 at 30x. Five of seven seeds of 3 Mb then had 10% to 48% of the genome only in the alternates, and all three of 12 Mb had 16% to 45%.
No warning came, and `--genome-size` did not help. At 0.5% apart one seed of eleven lost 38%, and at 1% to 2% none did. The four samples of subgenomes above had missed that.

The likely cause, which was not traced, is that the removed ways are then the other subgenome's. Their weight doubles the full depth, and true copies look thin. A depth that is taken from the bubbles cannot tell which kind they are.
So both copies stay in the contigs, which loses nothing, and `--haplotypes collapse` lets the user decide. The test of the rule has gone with it, and the tester's sample is a test instead.
Counting only the removed ways that have no bubbles of their own has not been tried.
