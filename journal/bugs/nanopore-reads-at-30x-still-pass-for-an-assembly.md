# Nanopore reads at 30x still passed for an assembly

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** Reads with 6% errors got the threshold 1 under `--min-count 1`, and 96% of their column were errors.

**Cause.** Their k-mers have a depth of 4 or 5, and only those over 8 counted as deep.

**Fix.** They are reads if most of their shallow windows are two thirds singletons, and yet have a k-mer deeper than 4. [Three other lines](../thresholds-of-assemblies.md#short-and-very-noisy-reads) took polyploid assemblies for reads.
So are long sequences of which a third end in low qualities, which is all that a batch keeps of those.

**Test.** `very_noisy_reads_are_no_assembly_though_their_k_mers_are_shallow`, and `low_qualities_tell_thin_noisy_reads_from_the_contigs_of_a_polyploid`.

**Cost.** Every k-mer with a count over 1 is compared with the windows, and not only the deep ones.

**What is left.** Some thin or contaminated noisy reads keep the threshold 1. Ten copies of a genome, each changed at a 20th of its bases and cut into pieces, may be reads or the contigs of a polyploid, and the same file then needs two answers.
That holds only for reads without qualities, or whose ends were trimmed to good ones. [A script](../../tests/known/panels/thin-noisy-reads-pass-for-an-assembly.sh) is expected to fail.
