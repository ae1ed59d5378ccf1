# Deciding alleles place by place

## The problem

At `8f81d83`, 0.1% of heterozygosity halved the contigs of `plant`, and 0.5% left a quarter. Even without any allele,
`--haplotypes collapse` cost a quarter of the auNG and quadrupled the cuts, because it waived three checks everywhere.

Scores are exact auNG / cuts per Mb, one run each. The designs were tried on `plant` at 8 Mb and seed 7, and the last
limits were set at 20 Mb and seed 31. The prototypes and the census are `bench/prototypes/alleles.patch` at commit `97e7302`.

## The census

Each unitig was looked up in the six true haplotypes, and each cut and each end of a contig of 1,500 bases was classified.

| At 0.5%, 8 Mb | Number | Cause |
|---|---|---|
| Cuts beside an anchor that lies at two places | 75 of 97 | GC bias gave two copies the depth of one, or three haplotypes shared it |
| Ends with several neighbours, or whose neighbour had several | 718, of which 712 had only true connections | The other allele was deep by chance, or one path stepped over an anchor that another ran into |
| Ends with no connection | 2,372, against 1,226 if inbred | An allele's few mates leave a gap after the overhangs, and an allele that was set aside took its evidence with it |
| Anchors of both haplotypes that were set aside as alleles or repeats | 2,179 | The same conflicts |

So nearly all evidence was true, and the rules misread it. A limit on the depth of one short unitig rests on a dozen reads.

## What was built, in the order in which it was tried

| | 0.1% | 0.5% | Anchors at 0.5% |
|---|---|---|---|
| `8f81d83` | 12,684 / 10.5 | 6,167 / 11.2 | 69,967 |
| Simple bubbles merged in the graph | 12,813 / 12.8 | 9,009 / 15.3 | 42,246 |
| Depths corrected for GC | 12,664 / 3.8 | 7,709 / 8.2 | 42,740 |
| Odds in place of limits, and the neighbour with the most reads stays | 15,749 / 6.4 | 12,225 / 9.4 | 40,625 |
| An allele that is set aside still connects its neighbours; four rounds | 16,992 / 5.0 | 14,752 / 8.2 | |
| A hit needs 40% of its probes, in place of one | 18,158 / 4.6 | 14,556 / 6.2 | |
| Exact connections first, staggered alleles, and a check of the overlap | 19,820 / 4.6 | 16,194 / 5.8 | |

At 20 Mb that still left 11.2 cuts at 0.5%. Demanding that a short anchor be found whole gave 9.5, and anchors of 3k/4
k-mers in place of k/2 then gave 7.5, for 3% of the auNG together. Gluing only at merged bubbles gave 6.4.

The merge leaves a third fewer reads to recruit and bases to extend. More rounds would have sent all connections more
often, so each is now sent once, and later only the changes. The rounds end when one sets aside under 1% of the anchors.

## What lost

| Design | Result |
|---|---|
| Removing any weak branch between two forks, and not only of a simple bubble | 6,685 / 40.4 against 9,225 / 15.8. The depths of what is left no longer mean anything |
| A second pass of merging | 2% more auNG, for as many steps again |
| No merging, with all the other rules | 9,312 / 5.9 against 15,763 / 6.9, with 70% more anchors |
| The longest neighbour stays, whatever its depth | 12,213 against 15,929 |
| An extension that runs on past an anchor and misses its neighbour makes it a repeat | 11,826 / 8.4 against 15,049 / 11.2, at 20 Mb. It has usually just met the other allele |
| Stepping over every short anchor whose reads disagree | 8,540 / 6.8 against the same |
| Writing half-depth chains as alternates | A 2% diploid fell from 98% of the genome to 63 to 82%, since both haplotypes went |

## Wrong guesses

- **I took merging for the cure.** It did nothing at 0.1%, and added cuts. The cuts came from GC bias, and the breaks from the judging.
- **I compacted the whole graph after merging,** which is simpler. That also glued across the likely errors that the filter
  had left out, some of which are true variants, and cost a cut in each megabase. I blamed the merging, until a far
  stricter limit on it changed nothing.

## Faint relatives

A plastid of 120 kb was given twelve slightly changed pieces in another genome, at about a sixth of its depth. An end now
ignores a neighbour of under a third of its depth, and a majority of 3 to 1 carries a deep extension on, as it does any
other. At 30x the plastid's auNG rose from 44,008 to 63,800. At 200x, beside a nucleus, it rose from 26,070 to 104,008.
That cost `deep` 0.2 cuts a Mb.

## Results at `4646c88`

| `plant`, 20 Mb | Seed 31 | Seed 101 | Seed 102 | Duplication |
|---|---|---|---|---|
| Inbred | 26,471 / 1.9 | 25,587 / 1.7 | 25,776 / 1.6 | 1.03 |
| Inbred, with `--haplotypes collapse` | 26,062 / 2.3 | 25,500 / 1.8 | 25,609 / 1.6 | 1.03 |
| 0.1% | 22,684 / 3.2 | 21,662 / 3.2 | 21,825 / 2.9 | 1.03 |
| 0.5% | 14,607 / 6.4 | 14,135 / 6.2 | 15,292 / 4.7 | 1.06 |

An F1 of two rice cultivars has an NGA50 of 29,895, against 8,852, with a duplication of 1.03 and alternates of 22% of
the contigs' length. When whole contigs are aligned by minimap2 with `-p 0.3`, 1.58% of the two haplotypes seems absent.
That drops the short alignments of a long contig to its second haplotype. With the contigs cut into pieces of 2 kb it is 0.16%.

A 2% diploid of 3 Mb, given its size, comes out at 1.15 times that, with 16 cuts a Mb. *A. lyrata* is unchanged, and so are the
[four samples in which ABySS leads](pairs-quality.md), which stop at tandem repeats.

## What is left

- **One thing is still decided for the whole sample:** whether it is heterozygous. That sets the odds that a place needs, and
  whether an extension may differ a little from a long anchor. So 200 kb at 0.5% within 8 inbred megabases has an auNG of
  1,689, or 5,544 under `--haplotypes collapse`, against 72,965 alone.
- **Thin and heterozygous reads:** 0.5% at 15x scores 4,196 / 20.1. Depth says too little there.
- **`graph.gfa` lacks the merged alleles,** since the paths of the contigs run through the merged unitigs.
- **An allele with under 200 bases of its own is no alternate,** even if several in a row make up a longer insertion.
