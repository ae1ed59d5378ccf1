# A very fragmented assembly passed for reads

**Found by.** An independent tester of the fixes, a model. `4d8eec97` had some such assemblies right.

**How it showed.** An assembly whose contigs were mostly under 512 bases got a threshold of 2 or more under `--min-count 1`. Its genes were absent from the matrix, with no warning.

**Cause.** Only longer sequences were looked at, and the input was taken for reads unless enough of those said otherwise.

**Fix.** Sequences of any length are looked at, and the input [keeps its k-mers unless it shows itself to be reads](../thresholds-of-assemblies.md#fixed-copies).

**Test.** `no_contig_need_be_long_for_an_assembly_to_keep_its_k_mers`, and `what_may_be_contigs_or_contaminated_reads_keeps_its_k_mers_with_a_warning`.

**Cost.** Single reads of 302 to 767 bases with over 2% of thin contaminants keep their errors under `--min-count 1`, with a warning that names the way out.
Input with no sequence of over 301 bases is still taken for reads, now with `low-coverage` if it has no peak.

**What is left.** 7 of 150 fresh assemblies still passed for reads. Four were in equal pieces of 250 bases. The other three had contigs of 350 to 700 bases, and 90% repeats or six to eight distant subgenomes.
