# A refused sample passed for finished after a killed job

**Found by.** Two independent testers, both models.

**How it showed.** One sample was refused and another's job killed. The next run did not try the first. It merged without it, and with the goal `matrix` it could exit with 0.

**Cause.** Refusals were outputs of rules, and were removed only when a run had succeeded.

**Fix.** [The receipts now say what is done](../receipts-of-the-workflow.md). No run looks at another's outcomes.

**Test.** `test_a_refused_sample_is_tried_again_though_another_job_was_killed`. It fails without the fix.

**Cost.** None.
