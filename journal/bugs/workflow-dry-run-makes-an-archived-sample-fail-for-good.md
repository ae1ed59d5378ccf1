# A dry run made an archived sample fail for good

**Found by.** Two independent testers, both models.

**How it showed.** After one dry run with a mistyped path, every run left the sample out of the matrix.

**Cause.** Parsing rewrote the stamps, and forgot the files that the sheet did not name.

**Fix.** [The receipts now say what is done](../receipts-of-the-workflow.md). Other options for an archived sample are now refused before any job begins.

**Test.** `test_an_archived_sample_stays_finished`. It fails without the fix.

**Cost.** None.
