# A very fragmented assembly passed for reads

**Found by.** An independent tester of the fixes, a model. `4d8eec97` had some such assemblies right.

**How it showed.** An assembly whose contigs were mostly under 512 bases got a threshold of 2 or more under `--min-count 1`. Its genes were absent from the matrix, with no warning.

**Cause.** Only longer sequences were looked at, and the input was taken for reads unless enough of those said otherwise.

**Fix.** Sequences of any length are looked at, and the input [keeps its k-mers unless it shows itself to be reads](../thresholds-of-assemblies.md#fixed-copies).

**Test.** `no_contig_need_be_long_for_an_assembly_to_keep_its_k_mers`, and `a_matrix_asks_for_the_threshold_of_what_may_be_contigs_or_reads`.

**Cost.** FASTA that may be either [is refused by a matrix](../thresholds-of-assemblies.md#doubt) without `--min-count`. Of 150 fresh assemblies that was 19, most with contigs of under 1 kb.

**Pieces as short as reads.** With 80% repeats or more, pieces of up to 301 bases look just like deep short reads with a contaminant. Both are now in doubt under `--min-count 1`.
Of 60 fresh assemblies in pieces of 150 to 700 bases, 12 passed for reads before, and one does now, with 95% repeats. Of 60 sets of single short reads in FASTA, 6 are refused, for a contaminant.
`a_repetitive_assembly_in_short_pieces_does_not_pass_for_reads` tests that.
