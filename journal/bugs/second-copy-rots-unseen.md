# A stream's second copy could rot unseen, until one crash lost the batch

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** It was known by reading. In the simulator, bits flip on one node of an idle job, and a minute later another
loses its disk. The job then paused for acknowledged batches.

**Cause.** A copy was checked only when it was used, or when its node started.

**Fix.** Each member reads its copies of streams again and again, from the disk and not the page cache (`store/patrol.rs`). Damage
ends the epoch, and the next team makes another copy. It rests 10 s between passes, and fifty times as long as it reads. So the
window is one pass, and no check can close it altogether.

**Test.** `a_copy_that_rots_unread_is_replaced_before_the_other_is_lost`. Without the fix, 8 of its 12 seeds lost a batch.

**Cost.** At most about 2% of each disk's time in a job with streams or pipes. Each pass drops their files from the page cache
once.

**Independent check.** By reading, flipped bits, cut files and failing reads are all found. [Deleted files](deleted-batches-of-an-idle-job-go-unnoticed.md)
were not. Records of bindings are not patrolled, but every member has them.
