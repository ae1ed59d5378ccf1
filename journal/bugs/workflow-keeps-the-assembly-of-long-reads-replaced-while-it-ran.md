# A dry run hid long reads that had been replaced

**Found by.** Two independent testers, both models.

**How it showed.** Long reads were replaced during their assembly, and the user ran `snakemake -n`. The old contigs stayed for good.

**Cause.** Parsing renewed the stamp, so the old job's outcome was newer than it.

**Fix.** [The receipts now say what is done](../receipts-of-the-workflow.md). Parsing writes nothing, and a run checks its results at its end.

**Test.** `test_long_reads_that_are_replaced_during_a_job_are_assembled_again`. It fails without the fix.

**Cost.** None.
