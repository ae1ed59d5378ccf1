# Nanopore reads at 30x still passed for an assembly

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** Reads with 6% errors got the threshold 1 under `--min-count 1`, and 96% of their column were errors.

**Cause.** Their k-mers have a depth of 4 or 5, and only those over 8 counted as deep.

**Fix.** An assembly must have [sequence with a fixed number of copies](../thresholds-of-assemblies.md#fixed-copies). Long sequences of which a third end in low qualities are reads in any case.

**Test.** `very_noisy_reads_are_no_assembly_though_their_k_mers_are_shallow`, `thin_noisy_reads_without_qualities_are_no_assembly` and `low_qualities_tell_thin_noisy_reads_from_the_contigs_of_a_polyploid`.

**Cost.** Every k-mer with a count over 1 is compared with the windows, and not only the deep ones.

**Later.** The format now counts, and [a matrix refuses what is in doubt](../thresholds-of-assemblies.md#doubt). `a_matrix_asks_for_the_threshold_of_what_may_be_contigs_or_reads` and `reads_with_qualities_are_never_in_doubt` test that.
An independent tester, a model, had also shown that thin mates of 350 bases kept their errors.

**What is left.** Of 150 fresh sets of thin, noisy or contaminated reads, 21 still pass for an assembly as FASTA, and 2 as FASTQ. Most have a k-mer depth of under 3, and the others repeats and a contaminant.
Stricter rules refused as many assemblies as they caught sets of reads.
[A script](../../tests/known/panels/thin-noisy-reads-pass-for-an-assembly.sh) is expected to fail.
