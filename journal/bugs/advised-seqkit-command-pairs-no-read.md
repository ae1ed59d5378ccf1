# The advised `seqkit pair` pairs no read

**Found by.** An independent tester in a user's role, a model.

**How it showed.** For names that end in `/1` and `/2` it wrote two empty files.

**Cause.** The advice was the same for all names.

**Fix.** It has `--id-regexp` where the names need that.

**Test.** `the_advice_for_seqkit_fits_the_names`.

**Cost.** None.
