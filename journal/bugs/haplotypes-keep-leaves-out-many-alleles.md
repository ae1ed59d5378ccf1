# `--haplotypes keep` left out many alleles (open)

**Found by.** An independent tester of the contigs, a model.

**How it showed.** At 0.2% of heterozygosity, the contigs lacked an allele at 39% of the sites. In `long-reads-undo-haplotypes-keep`, long reads raised that from 8% to half.

**Cause.** A lone allele was asked for 88% of the depth of both. Long reads left out every piece that lay in a filled gap.

**Fix.** With `keep`, a quarter of that depth is enough, and covered pieces are written. Now 2% to 4% of the sites lack an allele, and none lacks both. At 0.5% it is 1%, and less with long reads.

**Test.** `both_alleles_are_kept_on_request_with_long_reads_or_without`, which fails with `4d8eec97`.

**Cost.** With `keep`, a frequent error of a repeat can more easily become a short contig.

**Still open.** Why the last few alleles are not in the contigs was not traced.
