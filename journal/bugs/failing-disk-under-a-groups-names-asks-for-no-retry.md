# A failing disk under a group's names asked for no retry

**Found by.** An independent tester of the inputs, a model.

**How it showed.** One EIO on the `kmers.names` of a group ended `matrix` with 1, and not 75.

**Cause.** The error became a sentence, and lost its kind.

**Fix.** It keeps its kind, as those of the group's other files do.

**Test.** `a_table_on_a_failing_disk_is_worth_another_try`.

**Cost.** None.
