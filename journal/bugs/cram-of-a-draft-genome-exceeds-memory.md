# CRAM of a draft genome exceeds `--memory`

**Found by.** An independent tester of sizes and limits, a model.

**How it showed.** 300,000 scaffolds took 193M of 104M.

**Cause.** Their names were kept five times, and not counted.

**Fix.** They are kept once, and counted. Files are now compared without such estimates, so that an upgrade does not take them for changed.

**Test.** `large_containers_and_many_scaffolds_of_cram_keep_within_the_least_memory`.

**Cost.** 384 bytes of the least memory for each sequence.
