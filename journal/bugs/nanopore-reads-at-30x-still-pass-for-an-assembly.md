# Nanopore reads at 30x still passed for an assembly

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** Reads with 6% errors got the threshold 1 under `--min-count 1`, and 96% of their column were errors.

**Cause.** Their k-mers have a depth of 4 or 5, and only those over 8 counted as deep.

**Fix.** An assembly must have [sequence with a fixed number of copies](../thresholds-of-assemblies.md#fixed-copies). Long sequences of which a third end in low qualities are reads in any case.

**Test.** `very_noisy_reads_are_no_assembly_though_their_k_mers_are_shallow`, `thin_noisy_reads_without_qualities_are_no_assembly` and `low_qualities_tell_thin_noisy_reads_from_the_contigs_of_a_polyploid`.

**Cost.** Every k-mer with a count over 1 is compared with the windows, and not only the deep ones.

**What is left.** Reads whose k-mers have a depth of under about 3 may keep the threshold 1, and so may deeper ones with many repeats or contaminants. Pieces of a genome that mostly do not overlap, and differ by a 20th where they do, may be noisy reads or the contigs of a hybrid. The same file then needs two answers, and it keeps its k-mers.
[A script](../../tests/known/panels/thin-noisy-reads-pass-for-an-assembly.sh) is expected to fail.
