# The errors of deep Nanopore reads passed for an assembly

**Found by.** An independent tester of panels, a model.

**How it showed.** At 40x and with `--min-count 1`, a genome of 200 kb had 4,397,008 k-mers present. The default count warned falsely of low coverage.

**Cause.** Reads had to have half of their k-mers beyond the valley. At 3% of errors, 61% of the 31-mers have one, at any depth.

**Fix.** [The sequences decide](../thresholds-of-assemblies.md): their lengths, and whether they have long stretches without a deep k-mer.

**Test.** `repeats_do_not_make_an_assembly_pass_for_reads_nor_errors_reads_for_an_assembly`. It fails without the fix.

**Cost.** Noisy long reads take one more pass over their k-mers.
