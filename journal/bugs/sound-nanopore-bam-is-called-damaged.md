# Nanopore BAM with move tables is called damaged, or all but hangs

**Found by.** An independent tester of formats and libraries, a model.

**How it showed.** 400 reads took 55 s for 0.3 s, and a file with one unlucky stretch of moves was refused.

**Cause.** Arrays of 0 and 1 passed for records with an empty name, and each was inflated to its supposed end.

**Fix.** The search looks at the name first, within the block. It must not be empty, unless the record begins a block.

**Test.** `arrays_in_the_tags_of_long_reads_are_not_taken_for_records`.

**Cost.** None.
