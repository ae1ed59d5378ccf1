# A lone BAM of pairs and long reads gave other contigs than the reference

**Found by.** An independent tester of the connectors, a model.

**How it showed.** With `--long-reads all.bam` as its only input, `assemble` wrote 7 contigs and `reference` 2.

**Cause.** Long reads alone are counted like any others. The reference then looked for long reads among them once more.

**Fix.** It does not.

**Test.** `a_lone_bam_of_pairs_and_long_reads_gives_the_contigs_of_the_reference_if_it_is_given_as_long_reads`.

**Cost.** None.
