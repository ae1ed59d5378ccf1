# `--min-contig-len` took pieces away before long reads joined them

**Found by.** An independent tester of the manual, a model.

**How it showed.** At 13x with 5x HiFi, a limit of 5,000 left 29% of the genome out of the contigs.

**Cause.** The pairs and the last round filtered by the option, whether or not long reads followed.

**Fix.** The stages before long reads get options with at most the default length. The true one is applied once, afterwards, and also if the long reads prove unusable. It is part of the digest of the reads that those stages see.

**Test.** `the_least_length_waits_until_long_reads_have_joined_the_contigs`, which fails with `4d8eec97`.

**Cost.** None.
