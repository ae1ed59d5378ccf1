# Scaffolds

Contigs stop at tandem repeats and where the mates disagree, though pairs still reach across. On 10 Mb of *A. lyrata*, joining
all neighbours within 200 bases would have tripled N50.

## Where the links come from

The reads that open ends have recruited could be looked up again, or each recruited mate could carry its position. Both would
have tied scaffolds to the wire format of recruiting. Instead the step runs after the contigs are sorted, and reads only the
positions that placing has kept. A pair in two anchors goes to the owner of one, packed and without bases. Nearly all stop
there, because that anchor is far from the ends of its contig. Chains are labelled by the code that labels those of anchors,
and scaffolds are sorted by the code that sorts contigs.

## The rule

One run each, at 40x. A join counts as wrong if the ends of its contigs map more than 1 kb from where it puts them.

| Least length, in longest inserts | Least fragments | *A. lyrata*: joins, wrong, N50 | `plant` at 20 Mb: joins, wrong, N50 |
|---|---|---|---|
| No scaffolds | | 161,263 | 12,850 |
| 0 | 3 | not run | 403, 39, 14,132 |
| 1 | 3 | 59, 1, 212,569 | 268, 18, 14,091 |
| 1 | 5, and a stricter rule for rivals | 42, 1, 209,698 | 137, 8, 13,638 |
| 1 | 8, likewise | not run | 52, 2, 13,136 |
| **2** | **3** | 46, 0, 212,569 | 187, 6, 14,054 |

I expected more fragments to cure the wrong joins. They did not, since those come from repeats and are well supported. Most
had a contig of under 1 kb on one side. The six that are left in `plant` are 0.3 a Mb, and some join two subgenomes.
QUAST gives *A. lyrata* an NGA50 of 212,569 against 157,661 for its contigs, with no misassembly. `wheat` at 20 Mb gets 21
joins, all right.

## The wrong joins

Six samples of `plant` had 28 wrong joins among 945. I looked up nine of the inbred ones in the genome. In six, the reads on one
side lay in sequence that the genome has twice, though its depth had passed for one copy. In two others, the tip of a contig was itself
from elsewhere. Nearly all rested on one short anchor, so their reads start close together.

| A join needs | `plant`: right, wrong | *A. thaliana* with *A. arenosa*: right, wrong |
|---|---|---|
| 3 fragments | 917, 28 | 85, 2 |
| 5 fragments | 479, 13 | 81, 1 |
| An anchor of 300 bases on each side | 150, 5 | 59, 0 |
| Reads that start over 160 bases on each side | 191, 2 | 48, 0 |
| 10 fragments | 102, 1 | 65, 1 |

Either of the last two is now enough, with a read's length for 160 (`e12a658`). That takes two of those samples from three wrong
joins each to none, but it is no proof: a tip that is wrong still misleads. It costs `plant` at 0.5% most of its gain in N50, which
falls from 11% to 2%, and the tetraploid's falls from 17% to 12%. The real wheat keeps its eleven joins.

The contigs have meanwhile taken over most of what the scaffolds did. At `1315d55`, by QUAST, *A. lyrata* has an NGA50 of 223,234
in contigs and 249,124 in scaffolds, and the tetraploid 303,252 and 353,428. Those are ratios of 1.12 and 1.17, where the aim was 1.2.
Scaffolds add no misassembly to either, and 23 of the 24 gaps that have a size are within 100 bases of the truth.

## Gaps

Most gaps are negative: the two contigs were extended over the same few hundred bases, but were not merged. The median in
*A. lyrata* is -500. The AGP could leave the overlap out of one contig, but then a contig would not be whole in its scaffold. So
such gaps are of type `U` with 100 letters, as AGP 2.1 asks. That is 39 of 46 in *A. lyrata*, and 151 of 181 in `plant`. All 39
gaps that have a size, in the three samples, are within 100 bases of the truth. Merging those overlaps would lengthen the contigs
themselves. [Curing their causes](repeats-in-real-genomes.md) did that instead.

A size allows for the bias towards long inserts. The first version took it that a mate needs only k bases in its anchor. At a
true gap in the coverage no read hangs over the end, and sizes came out 60 to 110 bases short. The nearest mate that is seen now
says how near one can be.

[Mate pairs](mate-pairs.md) came later.

## The cost

On `plant` at 20 Mb, with 8 nodes and `--parts`, scaffolds raise the bytes sent from 1.523 to 1.561 for each base, or by 2.5%.
Two thirds of that is the second copy of `scaffolds.fa`. Spelling and publishing take 0.2 to 0.3 CPU seconds more, of about 23.
At `1315d55`, on inbred `plant`, the bytes are 1.137 without scaffolds and 1.168 with them, or 2.8% more. The CPU time is 3.3% more,
by the medians of five runs. The wall times, on a busy machine, were too uneven to compare.
