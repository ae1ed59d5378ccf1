# `--haplotypes keep` writes the plastid twice, and errors as contigs

**Found by.** An independent tester who followed the manual, a model.

**How it showed.** There were two circles of the plastid, and thin copies of the nucleus.

**Cause.** The option dropped all alleles before the errors were looked for.

**Fix.** It now keeps only the haplotypes. A short way is a contig if it has 45% of the usual support and seven reads, and otherwise an alternate.

**Test.** `kept_haplotypes_have_the_plastid_once_and_no_errors_as_contigs`.

**Cost.** An error that seven reads share is still a contig. The tester's sample has 27 kb of those.
