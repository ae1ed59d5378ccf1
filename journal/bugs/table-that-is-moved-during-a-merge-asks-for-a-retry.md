# A table that was moved during a merge asked for a retry

**Found by.** An independent tester of the panels, a model.

**How it showed.** `matrix` waited for the pause limit, and exited with 75.

**Cause.** A node that cannot open a table blames its own host, which may have lost a mount. Every node did so, again and again.

**Fix.** Each team first asks whether all of its nodes miss the same input. If so, the job exits with 1 and names it.

**Test.** `a_table_that_is_moved_during_a_merge_fails_it_for_good`.

**Cost.** Each node opens each input once more.
