# The workflow kept what an orphaned job had made of replaced reads

**Found by.** An independent tester of panels, a model.

**How it showed.** Snakemake was killed and the reads replaced. The old job ended later, and every later run exited with 0 beside its table.

**Cause.** An outcome did not say what its job had begun with.

**Fix.** [The receipts now say what is done](../receipts-of-the-workflow.md).

**Test.** `test_a_job_that_outlives_snakemake_counts_only_for_the_reads_that_it_began_with`. It fails without the fix.

**Cost.** None.
