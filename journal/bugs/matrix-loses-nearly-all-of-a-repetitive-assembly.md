# A matrix lost nearly all of a repetitive assembly

**Found by.** An independent tester of panels, a model.

**How it showed.** An assembly was counted with `--min-count 1`, as the manual says. Its column had 52,737 of its 1,866,091 k-mers, with exit 0.

**Cause.** A bump of repeats in the spectrum passed for the peak of deep reads, so the threshold was 3 to 8.

**Fix.** [The sequences decide](../thresholds-of-assemblies.md): their lengths, and whether they have long stretches without a deep k-mer.

**Test.** `repeats_do_not_make_an_assembly_pass_for_reads_nor_errors_reads_for_an_assembly`. It fails without the fix.

**Cost.** `count` takes one more pass over the lengths of its reads, if any has over 512 bases. A table that was counted earlier keeps its threshold.
