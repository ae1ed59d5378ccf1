# One error of a disk made `matrix` exit with 1

**Found by.** An independent tester of panels, a model.

**How it showed.** An EIO on a table as `matrix` began gave exit 1, so no script tried again.

**Cause.** Every error of a table became a sentence, and lost its kind.

**Fix.** The description is read once more. If the disk still fails, `matrix` and `dump` exit with 75.

**Test.** `a_table_on_a_failing_disk_is_worth_another_try`. It fails without the fix.

**Cost.** None.
