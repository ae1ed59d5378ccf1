# A table that is moved during a merge asks for a retry (open)

**Found by.** An independent tester of the panels, a model.

**How it showed.** `matrix` waits for the pause limit, and exits with 75.

**Cause.** It was not traced.

**What was tried.** Nothing.

**Test.** None.
