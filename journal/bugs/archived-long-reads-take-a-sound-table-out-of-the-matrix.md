# Archived long reads took a sound table out of the matrix

**Found by.** An independent tester of the fixes, a model.

**How it showed.** An assembly failed because its long reads were archived. From then on `-- matrix` left the sample out, and exited with 1.

**Cause.** [The new workflow](../receipts-of-the-workflow.md) recorded a refusal unless short reads were missing.

**Fix.** No missing file makes a refusal.

**Test.** `test_archived_long_reads_leave_the_table_in_the_matrix`. It fails without the fix.

**Cost.** Such a sample is `failed` in the report, though its table is merged.
