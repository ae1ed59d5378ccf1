# The workflow always failed a sample that had only long reads

**Found by.** An independent tester who acted as a user, a model.

**How it showed.** The sample was assembled, but its count was run with no file, so it was `failed` and not in the matrix.

**Cause.** Long reads were given only to `assemble`.

**Fix.** They are counted and planned if the sample has no others, as in thresh itself.

**Test.** `test_long_reads_are_counted_only_if_a_sample_has_no_others`.

**Cost.** None.
