# The workflow assembled the saved reads of a sample that had been replaced

**Found by.** An independent tester of panels, a model.

**How it showed.** An assembly was killed. The reads were replaced, counted and archived. A later run published the contigs of the first reads.

**Cause.** thresh took the sample's `--job-name` as the user's word for the saved reads.

**Fix.** No job starts while a file of its reads is missing.

**Test.** `test_reads_that_a_run_has_seen_replaced_never_pass_for_archived`. It fails without the fix.

**Cost.** An interrupted job resumes only while its files are there.
