# A very fragmented assembly passed for reads

**Found by.** An independent tester of the fixes, a model. `4d8eec97` had some such assemblies right.

**How it showed.** An assembly whose contigs were mostly under 512 bases got a threshold of 2 or more under `--min-count 1`. Its genes were absent from the matrix, with no warning.

**Cause.** Only longer sequences were looked at, and the input was taken for reads unless enough of those said otherwise.

**Fix.** Sequences of any length are looked at, and the input [keeps its k-mers unless it shows itself to be reads](../thresholds-of-assemblies.md#fixed-copies).

**Test.** `no_contig_need_be_long_for_an_assembly_to_keep_its_k_mers`, and `a_matrix_asks_for_the_threshold_of_what_may_be_contigs_or_reads`.

**Cost.** FASTA that may be either [is refused by a matrix](../thresholds-of-assemblies.md#doubt) without `--min-count`. Of 150 fresh assemblies that was 19, most with contigs of under 1 kb.

**What is left.** 5 of those 150 still pass for reads. All are in equal pieces of 250 bases, with 80% repeats or more, and look just like deep short reads with a contaminant.
[A script](../../tests/known/panels/repetitive-assembly-in-short-pieces-passes-for-reads.sh) is expected to fail.
