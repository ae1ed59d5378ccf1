# A replacement peer deleted its copies of kept reads

**Found by.** An independent tester of operations, a model.

**How it showed.** Three peers had kept a stream's reads, and one host was replaced. After a run without `--keep-state` the others kept theirs, and the new host deleted its copies. One more lost disk then took acknowledged reads.

**Cause.** Each node went by its own record, and that of a new peer did not say that the reads were kept.

**Fix.** The team takes the most that any member's record says, and the news of the success carries that to every node. The same holds for reads that `count` or `evaluate` has borrowed.

**Test.** `a_peer_that_has_lost_its_folder_keeps_its_new_copies_of_kept_reads`.

**Cost.** One byte in the news of a success.

**Limits.** A new peer that is cut off at the end, and learns of the success from a shared OUT, still deletes its folder. The team has gone on without that peer by then, and does not count on its copies.
