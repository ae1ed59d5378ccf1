# `stop` ended a local job, and then failed for want of an answer

**Found by.** A run of all tests, in `a_count_above_two_to_the_32_is_exact`.

**How it showed.** The job succeeded, and `stop` tried its closed ports for two minutes and exited with 1.

**Cause.** Since [an earlier fix](stop-on-the-side-of-most-voters-is-forgotten.md), a stop is answered in the same moment in which the job may end. The launcher
killed all nodes as soon as one had told it of the end, and a lone node did not stay either.

**Fix.** The launcher lets the nodes stay for up to a second if the job serves lookups, or has streams and has failed. A lone node stays if it has any clients.

**Test.** `a_local_job_answers_the_stop_that_ends_it`, which fails without the fix.

**Cost.** Such a command ends a second later.

**Independent check.** `stop` exited with 0 in all nine runs, for serving jobs of one and two nodes and for jobs of two nodes with an open
stream.
