# A space in a name made a matrix unreadable for kmersGWAS

**Found by.** Two independent testers, both models: of panels and of other programs' formats.

**How it showed.** With a sample `Chinese Spring`, kmersGWAS found more names than columns, and aborted.

**Cause.** It splits `kmers.names` at any white space.

**Fix.** That file has `_` for white space, and two names that become one are refused. `run.json` keeps the name as given. Refusing such names would have kept earlier matrices from being merged.

**Test.** `the_matrix_is_that_of_kmcs_dumps_and_each_threshold_follows_the_depth` and `a_name_that_was_corrected_in_a_matrix_stays_corrected`, which had pinned the space.

**Cost.** A program that looks such a name up in `kmers.names` must spell it with `_`.
