# `evaluate` counted adapter dimers towards the size

**Found by.** The developer of the evaluation, a model.

**How it showed.** A sample in which a tenth of the reads were dimers got a size that was [12% too great](../evaluating-by-one-test.md), with no warning.

**Cause.** Their k-mers are read on one strand, and so fail the test for errors. But strands are not kept beyond a count of 131,072, and such a k-mer passed as balanced.

**Fix.** It counts as one-stranded if no assembly has it and it shares nine bases with a known adapter, or if it is poly-G. To trim the reads instead would change the QV and the completeness from Merqury's.
To leave out all such k-mers that an assembly lacks would lose a satellite that is missing.

**Test.** `evaluate_does_not_count_adapter_dimers_towards_the_size`.

**Cost.** None. The few k-mers that lie across an index, and those of unknown adapters, still count.

**What is left.** Among repeats [the QV is too high](evaluate-misses-flaws-among-repeats.md).
