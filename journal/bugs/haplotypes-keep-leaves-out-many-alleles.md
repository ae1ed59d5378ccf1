# `--haplotypes keep` left out many alleles (open in part)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** At 0.2% of heterozygosity, the contigs lacked an allele at 39% of the sites. In `long-reads-undo-haplotypes-keep`, long reads raised that from 8% to half.

**Cause.** A lone allele was asked for 88% of the depth of both. Long reads left out every piece that lay in a filled gap.

**Fix.** With `keep`, a quarter of that depth was made enough, and covered pieces are written. That left out 0.5% to 4% of the alleles.

**Test.** `both_alleles_are_kept_on_request_with_long_reads_or_without`, which fails with `4d8eec97`.

**Cost.** With `keep`, a frequent error of a repeat can more easily become a short contig.

**A second fix.** Most of those were not even in the graph. Where alleles are few, k was chosen for the depth of both haplotypes, and left one about five reads. With `keep`, k now suits the alleles, and a lone one needs 15% of the depth. [That leaves out](../limits-on-fresh-samples.md#kept-alleles) 0.1% to 1.4%. The test demands 98%, and had 95.4% before.

**Still open.** The rest seem to have so few reads, or so few on one strand, that they pass for errors. At 120x none is lacking. [The script](../../tests/known/genomes/haplotypes-keep-leaves-out-a-few-alleles.py) is expected to fail.

At 18x, most lacking alleles are in pieces that are too short for a contig, and a smaller k makes more of those:

| Options | Sites that lack an allele, of 577 |
|---|---|
| None | 203 |
| `-k 51`, `-k 41`, `-k 31` | 284, 351, 394 |
| `--min-contig-len 80` | 72 |
| That with `-k 41` | 29 |

**A third fix.** With `keep`, an open end that is an arm of a fork gets up to 100 bases of the only unitig beyond it, if its own reads give fewer. `most_alleles_that_are_read_thinly_are_lengthened_to_contigs` fails without that.

| Sites that lack an allele, % | 14x | 18x | 18x, 0.5% | 25x | 40x | 40x, 0.5% | 100x | The contigs' length at 18x, in genomes |
|---|---|---|---|---|---|---|---|---|
| No flanks | 56 | 35 | 29 | 15 | 2.0 | 0.3 | 4.1 | 1.7 |
| 75 bases | 29 | 17 | 13 | 6 | 1.4 | 0.2 | 4.1 | 1.8 |
| 150 bases | 25 | 15 | 11 | 6 | 1.4 | 0.2 | 4.1 | 2.0 |

The samples have 300 kb, and 0.2% of heterozygosity unless stated. Five have 40% of repeats. With 100 bases, one flank is enough at the least k. Only one sample has a wrong base more. It costs three exchanges, with `keep` only.
What is left at 100x was not traced. A sixth of those repeats are identical, and no anchor holds their alleles.

## With HiFi reads

**How it showed.** With 5x HiFi at 0.5%, two samples of 3 Mb had 31 and 25 cuts a Mb, for 12 with `4d8eec97`. Without long reads both versions have 3 to 4.

**Cause.** The cuts are errors of the long reads that polishing has left. `keep` had lowered k from 85 to 75, which shortens the tiles. One k-mer in twelve was a tile, so chance left twice as many bases without one.

**Fix.** There are now about four seeds in the length of an arm, but at most one in six k-mers. That gives 22 and 18 cuts a Mb, and 3.3 seeds give 24 and 20. At k=65 three samples go from 27-35 to 14-18.
`gaps_are_polished_well_at_the_smaller_k_that_kept_alleles_need` fails without it.

**Cost.** Below k=113, accurate reads take up to twice the tiles, as noisy ones always did. That was not timed.

**A second cause.** Both haplotypes are now written, where `4d8eec97` wrote one and a half. A gap has the reads of only one of them, and often just one read. No tile could change a base of a good HiFi read.

**A second fix.** With `keep`, tiles outvote one such read or two noisy ones, unless a tile agrees with those. The mended base is in lower case.
`the_short_reads_mend_a_wrong_base_of_the_only_long_read_of_a_kept_haplotype` fails without it.

| Cuts a Mb in 3 Mb of `plant`, with 5x of long reads | Before | Now | `4d8eec97` |
|---|---|---|---|
| HiFi, three samples at 40x | 18.1 | 8.8 | 12.8 |
| HiFi, a fourth | 23.0 | 14.0 | |
| HiFi, at 20x | 21.8 | 17.9 | |
| Nanopore, at 40x and 20x | 392, 230 | 215, 216 | |

In the first three, a tile in every four k-mers gave 16.5 instead, and arms of 20 bases 26.1. [Without `keep`](one-hifi-read-leaves-its-wrong-bases-in-a-gap.md), the rule does as much harm as good.
