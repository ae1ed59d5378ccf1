# Three merged copies got the size of 1.2

**Found by.** An independent tester of the known limits, a model.

**How it showed.** Three copies of 200 kb, 1% apart, were given as 238 kb.

**Cause.** The fit of one copy took the peak at a third of the depth for alleles at half.

**Fix.** If a third has more k-mers than a half, the alleles are fitted at one and two thirds.

**Test.** `three_close_copies_that_are_merged_get_the_size_of_one`, which fails with `4d8eec97`.

**Cost.** None seen.
