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

## Heterozygous stretches of an inbred sample

One thing was still decided for the whole sample: whether it is heterozygous. So a stretch at 0.5% within inbred megabases came
out twice, in pieces. The stretch here is 1 Mb, assembled with the k and the rules of an inbred sample. The other column is the
price, on 8 Mb of inbred `plant`.

| Design | The stretch | Inbred |
|---|---|---|
| Nothing is collapsed | 1,571 | 24,418 / 1.4 |
| Bubbles are merged where their odds are high | 5,898 | 24,138 / 1.5 |
| Alleles are also expected everywhere (`bench/prototypes/looser-rules.patch` at `b7cdb7f`) | 21,184 | 22,720 / 1.7 |
| They are expected only in and beside unitigs that have a merged bubble (**kept**) | 15,155 | 24,125 / 1.5 |
| The same, and also around any anchor of half depth or of a marked source | 18,898 | 24,125 / 1.5 |
| For comparison, the rules of a heterozygous sample | 24,356 | |

The last design but one needs two more rules, for little gain on a second stretch. At 20 Mb, the kept one at first gave inbred `plant`
2.4 and 2.7 cuts, against 1.9 and 2.1. The false bubbles had arms of nearly a copy each, and were outvoted by a long flank. Now the
arms must also speak for alleles by themselves, which leaves 2.1 and 2.3.

Looking for bubbles costs about 4% of the CPU time. So it is skipped if under a sixteenth of the substitutions have half depth, as in
`wheat`, or if the reads are thin. A very small stretch can be missed that way. A sample that is heterozygous throughout still
expects alleles everywhere: the local rule alone gave `plant` at 0.5% an auNG of 11,006, against 14,694.

## What is absent from the rice hybrid

By minimap2 with `-p 0.3`, against both haplotypes at once, 1.41% is absent, and **the aim of 0.5% is missed.** But that aligner
drops a contig's alignment to its second haplotype if it has under three tenths of the best score. So the longer a contig is, the
more seems absent. The longest such stretch has 9.4 kb, and 95% of its 21-mers are in the output.

| Measure | `bb507ec` | `ecedba6` |
|---|---|---|
| Both haplotypes at once | 1.55% | 1.41% |
| Each haplotype alone | 0.50%, 0.41% | 0.41%, 0.20% |
| Both, with the contigs cut into overlapping pieces of 2 kb | | 0.08% |
| Absent stretches that also lack most of their 21-mers | 3,606 bases | 1,154 bases |
| Alternates, as a share of the contigs | 21% | 23% |

What was really lost were insertions that repeats had cut into several alleles, each just too short to be an alternate. An allele is
now measured by its k-mers. Giving the alternates flanks from the contigs does not help. With 200 bases the figure went from
1.63% to 1.43%, and the alternates to 26%. Keeping only the most novel ones, with flanks of 1 to 5 kb, gave 1.75% to 3.24%.

## What is left

- **Thin and heterozygous reads:** 0.5% at 15x scores 4,196 / 20.1. Depth says too little there.
- **`graph.gfa` lacks the merged alleles,** since the paths of the contigs run through the merged unitigs.
- An allele of under 200 k-mers was no alternate. [That has been mended](bugs/collapsing-loses-sequence.md).
