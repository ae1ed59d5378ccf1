# A job that waited for folders of other ranks gave the blank nodes a manifest, and a retry then took other reads

**Found by.** A tester of [a fix](old-disk-and-unreadable-disk-let-other-reads-in.md), after a lead from a tester of the core.

**How it showed.** Four of seven hosts acknowledged 13 batches while the rest were cut off, and came back with their ranks rotated. The job paused. When all were started again, other reads were assembled, with exit 0.

**Cause.** A node counted as blank only without a manifest of the job, and the leader that had run on had sent it one.

**Fix.** A node also counts as blank if its folder has no file of batches.

**Test.** `a_folder_of_another_rank_is_awaited_though_it_lies_beside_one_that_is_in_use`, whose second start does not pause without the fix.

**Cost.** A node's hello has one more case.

**Independent check.** The original case on seven nodes now waits at the second start too, and names the folder. Six nodes that shared three
state folders resumed without a pause when they had no batches, a single batch, or one folder lost.
