# Long reads

Contigs of `plant` ended every 13 to 24 kb, mostly at repeats that are longer than the inserts. A single-machine prototype had shown that 5x HiFi joins them to
about a megabase without aligning a read to a contig. It had also shown what matters: count the anchors that a read misses, cut the pairs' misjoins first, step over
deep contigs, and polish the gaps. What was open was how to do that on 240 hosts. [The manual](../docs/long-reads.md) has today's figures.

Unless stated, a figure here is one run of the rules alone, on the contigs of one assembly, with 5x of the yardstick's long reads. *Crowded* is `plant` with `--families-per-mb 0.08`.

## Polishing without a walk

The prototype polished each gap by a beam search through the graph, in which each lookup depends on the last. Only the last of these designs was built.

| Design | Judgement |
|---|---|
| Walkers that move from unitig to unitig | A young repeat has unitigs of a few k-mers, so a gap takes hundreds of steps |
| Send each gap the unitigs that share a seed with it | A seed of a large family is in thousands of unitigs, and all would go to each gap in the family |
| Ask whether the k-mers of each likely edit exist | Enough for HiFi, but at 3% of errors hardly one 101-mer in twenty is intact |
| Send each window of the draft to the k-mers that have its middle 17 bases, and take the nearest | Two steps a round on any team. A large family is a trie on one node, and nothing is copied for each gap |

| Cuts a Mb, 10 Mb, seed 31 | Prototype | First try | Tuned |
|---|---|---|---|
| Inbred, HiFi | 3.6 | 2.5 | 2.0 |
| 0.5% heterozygous, HiFi | 11.3 | 8.3 | |
| Inbred, Nanopore | 88 | 46 | 28 |

The reads that only reach into a gap vote too, since the longest gaps have the fewest spanning reads. I did not measure that by itself. These were, with Nanopore:

| Change | Cuts a Mb |
|---|---|
| A tile every 6 bases for every 12 (kept for noisy reads; HiFi gains nothing) | 40.8 to 32.3 |
| Nearby edits vote apart, and not as one difference | 40.8 to 37.3 |
| A reward for each base in the search of the trie | 43.4 to 32.7 |
| The counts of the k-mers as a prior | 37.7 to 32.7 |
| No substitution against two reads that agree | 32.7 to 29.9 |
| Five rounds for three, or a tile every 4 bases (not kept) | 32.7 to 31.2 |

Of 227 errors that were left, 181 are in upper case. They make k-mers of other copies of the repeat, which no lookup can tell from the truth.

## Anchors

I expected denser anchors to give longer contigs. With Nanopore they gave shorter ones: auNGA fell from 697 kb at one in 16 to 514 at one in 8. One error can give a read
all the anchors around one variant of another copy, and at one in 8 that is enough for a chain of three hits. Asking for two hits that do not overlap gave 1,270 kb at 8, 12 and 16 alike.
It is the largest gain of any change here. I kept 12.

Hits go back to the read and not to the contig, since a list of reads has a bounded size. Deep contigs have no anchors at all, or the plastid's node would get 4% of all hits.

## Setting pieces aside

The prototype set aside the weakest piece at each conflict, in eight rounds. That also takes away the stepping stones of long gaps. Now the nearest goes, since some read has passed it by.
Each end plays that through by itself, so three rounds of one reduction give what six do.

## Misjoins with 5 kb on both sides

Each of three fresh pairs of seeds showed one, and the fourth none. So I expect more causes, at about one in 40 to 80 Mb of a heterozygous sample. The pairs alone leave up to six in 20 Mb.

| Cause | Rule |
|---|---|
| A sparse chain in another copy made its read look noisy, and was excused | A read is judged by its best chain |
| A misjoin of the pairs that only one read met | One read that clearly strays cuts, but joins nothing there |
| The neighbours of a repeat were set aside first, which hid its fork | Forks are judged on all that the reads pass. This replaced a rule on the ratio of the anchors |
| A chimera whose junction lay where there were no anchors, at 10x | Two reads that leave the draft undo the join. With one, NGA50 at 10x halved |
| A wrong tip of 1.2 kb | A placement of 700 bases may cut, for 1,500 |

Two were not kept. Letting a straying read vouch for the middle of its placement left four long misjoins in two samples. Cutting where all reads miss the anchors within
their placements took short misjoins from 40 to 35 in two samples, and shortened the rice.

### A read that goes through may lie within the repeat

On more samples of 20 Mb, 8 inbred ones had no long misjoin, and 40 heterozygous ones had four. All four were the pairs' own, in a young repeat of 3 to 5 kb. Several reads strayed there,
but one read of the other copy, which began or ended within the repeat, kept the contig whole. The trouble is that a real difference in structure between the haplotypes looks the same.

So each rule was also judged by the length of two such samples, with six sets of reads each: the rice hybrid, and 6.7 Mb of `plant` in which one haplotype lacks 15% of the transposons.
A *witness* is a read that goes through. It is *near* if it has come less than two thirds as far as the one that strays.

| Straying reads cut in spite of witnesses | Of those four, left | auN of rice, kb | With missing transposons |
|---|---|---|---|
| Never, as before | 4 | 216 | 321 |
| Four against each witness | 2 | | 350 |
| That, or two against any near ones | 0 | 172 | 271 |
| That, but with three | 1 | 198 | 336 |
| The same, and one of the three may stray the other way (kept) | 0 | 196 | 329 |

On 48 fresh samples at 0.5%, or 960 Mb, the rule that was kept took the long misjoins from 14 to 6, and all from 388 to 376. The geometric mean of NGA50 went from 1,030 to 1,052 kb, and the worst stayed at 644.
So one sample in eight still has a long misjoin, and the rice loses 9% of its length. A whole job of 500 Mb at 0.5% on 64 nodes, at seed 977, had an NGA50 of 1,036 kb and 163 misjoins, of which one was long.

Of the six, one is a deletion of 1.4 kb, and one skips a unit of a tandem repeat. In the others, one or two reads stray against a near witness.
Counting short placements too, with witnesses that must come 2 kb, mended three of those. It cost rice another 9% and `plant` 4% of auNGA, and was tuned on those very cases, so I left it out.

## Whose reads are they?

My first test refused reads of which a third of the placements strayed. Real genomes showed it wrong both ways: it refused the rice hybrid's own reads, and accepted one set of
*A. thaliana* for *A. lyrata*. Now two chains on either side of a long indel are one placement, and only strays that no read contradicts count.

| Reads | Such strays for each long placement | Share of the anchors that their genome has |
|---|---|---|
| `plant` | Under 2% | 94% |
| The rice hybrid | 3 to 4%, and later 14% | 94 to 95% |
| Six sets of *A. thaliana* and *A. arenosa*, against *A. lyrata* | 33 to 59% | 19% in the one that was measured |
| The limit | 25% | 67% |

The limit was 12.5% until the rice hybrid, with other pairs and a later build, had its own reads refused again. Longer contigs have fewer placements, so the same strays weigh more.
The relatives were not measured again, and the second figure is what should now be relied on for them.

They were measured before placements of 700 bases counted as long. The second figure compares how often a read hits an anchor with how often it does if another read has.
Real errors recur, so old Nanopore reads may come near that limit. None were at hand.

The error rate from the anchors was 0.52% for reads with 0.2%, in a sample of 0.5% heterozygosity. Taking off half of the measured heterozygosity left 0.31%. Counting
where one read differs from five others in a gap gives 0.22%. For Nanopore it gives 2.6% for 3%, since errors that touch count once.

## Cost

`plant` at 60 Mb and 0.5%, from gzip, on a quiet machine of 32 cores, three times in turn. The build was from before the other stages became faster.

| | CPU s | Wall s | Sent |
|---|---|---|---|
| `4f0f696`, pairs alone | 139 to 143 | 6.1 to 6.3 | 5,350 MiB |
| Pairs alone | 109 to 110 | 5.1 to 5.2 | 5,817 |
| With 5x HiFi | 123 to 126 | 6.2 to 6.4 | 6,760 |
| With 5x Nanopore | 134 to 135 | 6.4 to 6.5 | 6,877 |

At 500 Mb on 64 nodes of that machine, once, HiFi took the job from 995 to 1,309 CPU s and from 37 to 47 s, in the same memory. So its share is twice as large there. N50 went from 12 to 929 kb. The misjoins were not counted.

The stage sends 18 bytes for each base of the genome, most of them for the seeds of the reads and their hits. I had estimated 0.1 µs for each base of the genome, and it takes 0.27. A profile shows no hot spot.
Packing a seed and a hit into half their 16 bytes, and sending no tiles from the middle of long contigs, are what I would try next.

At 16 Gb with 80 Gbases of HiFi on 64 hosts, once, the phase took 65 of the job's 325 s, and N50 was 602 kb. Gaps are a fifth of that genome. Looking up the seeds took 22 s, polishing 15, and the search for missing and
held k-mers 14. That search sends every k-mer of the contigs as soon as one contig visits no unitig, as a cut piece may. Sparing it that would save an estimated 2% of the job, and was not done.

## Memory

At first a contig was held whole, and `--long-reads` added up to 48 MiB for each thread to the least memory. A contig of 25 Mb then took 94 of 108 MiB. [Pages](long-contigs.md) have replaced that allowance.

In a repeat, a wrong base of a gap was often in upper case, since another copy's k-mer has it. [The long reads must now be sure too](bugs/wrong-bases-of-a-filled-gap-are-in-upper-case.md).
