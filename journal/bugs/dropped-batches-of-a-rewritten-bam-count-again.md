# Dropped batches come back after a restart

**Found by.** Two independent testers, of the reads and of the store, both models.

**How it showed.** Kept reads of a rewritten BAM file gave about 124,200 reads of 120,000, or a panic. After a gzip file was mended, nodes doubted the very file that they had read.

**Cause.** They were forgotten only in memory, for new ones of the same ordinal to outrank. Some had no successor, and some equalled theirs.

**Fix.** Each member [writes down](../../crates/cluster/src/store/dropped.rs) the epoch before which the source's batches are void, and every inventory spreads that. Leaving out the ordinals after the last batch would have needed no file, but an old batch could then still stand in for a lost new one.

**Test.** `batches_that_were_dropped_never_count_again`.

**Cost.** An empty file and two syncs, when a file is read anew.
