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

## Gaps

Most gaps are negative: the two contigs were extended over the same few hundred bases, but were not merged. The median in
*A. lyrata* is -500. The AGP could leave the overlap out of one contig, but then a contig would not be whole in its scaffold. So
such gaps are of type `U` with 100 letters, as AGP 2.1 asks. That is 39 of 46 in *A. lyrata*, and 151 of 181 in `plant`. All 39
gaps that have a size, in the three samples, are within 100 bases of the truth. Merging those overlaps would lengthen the contigs
themselves, and is the next thing to try.

A size allows for the bias towards long inserts. The first version took it that a mate needs only k bases in its anchor. At a
true gap in the coverage no read hangs over the end, and sizes came out 60 to 110 bases short. The nearest mate that is seen now
says how near one can be.

Mate pairs are not used. Only the last 1,600 k-mers of an anchor are in the index, and a position has 11 bits.

## The cost

On `plant` at 20 Mb, with 8 nodes and `--parts`, scaffolds raise the bytes sent from 1.523 to 1.561 for each base, or by 2.5%.
Two thirds of that is the second copy of `scaffolds.fa`. Spelling and publishing take 0.2 to 0.3 CPU seconds more, of about 23.
