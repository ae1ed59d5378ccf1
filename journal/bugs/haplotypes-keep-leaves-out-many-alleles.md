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

Lengthening each with its flanks has not been tried.

With 5x HiFi at 0.5%, two samples of 3 Mb have 25 and 31 cuts a Mb, for 12 with `4d8eec97`. Without long reads both versions have 3 to 4, so the gaps make them. The reads cover each haplotype only twice.
In one sample they now make 2,193 joins for 1,256, and both haplotypes are written, where `4d8eec97` wrote one and a half. The single cuts were not traced.
