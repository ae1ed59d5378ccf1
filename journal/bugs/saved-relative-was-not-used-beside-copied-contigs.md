# The saved relative was not used if the contigs had other stamps

**Found by.** An independent tester of [the saving of genomes](../saved-genomes.md), a model.

**How it showed.** Each host had its own copy of the contigs, and only the first had the relative. Without that host, the job failed though the relative was saved.

**Cause.** The checkpoint was taken only if it listed the stamp of each file that was still there.

**Fix.** If a genome is gone, the others are read through and held against their digests.

**Test.** `only_the_latest_relative_that_was_saved_stands_in_and_it_does_beside_touched_contigs`.

**Cost.** That reading takes one thread.
