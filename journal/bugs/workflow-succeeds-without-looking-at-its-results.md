# The workflow succeeded without looking at its results

**Found by.** An independent tester of panels, a model.

**How it showed.** A deleted `contigs.fa` or `kmers.table` was not made again. Without `.snakemake`, a sample that had left the sheet stayed in the matrix.

**Cause.** The rules' only outputs were the outcomes, and the sheet was known only by Snakemake's record of parameters.

**Fix.** [The receipts now say what is done](../receipts-of-the-workflow.md).

**Test.** `test_a_result_that_is_gone_or_changed_is_not_done`. It fails without the fix.

**Cost.** None.
