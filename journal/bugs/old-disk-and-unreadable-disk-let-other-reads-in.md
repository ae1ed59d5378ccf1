# With one old disk and one unreadable disk, other reads replace acknowledged ones (open)

**Found by.** A tester of [the fix](full-disk-and-old-disk-lose-acknowledged-reads.md).

**How it showed.** Node 0 of three was away while the others acknowledged 32 batches. All were started again, node 1 with an earlier copy of its folder, and node 2
with a disk that gave errors for its files of batches. Other reads were accepted and assembled, and all exited with 0.

The unread folder [now stays](folder-whose-batches-could-not-be-read-is-still-deleted.md). But only the process that has failed to read it knows that. If the node is started again
with a repaired disk before the end, the success deletes the first reads without a warning, which the tester saw once. By the code, so may another node that shares the state folder.

**Cause.** An old disk looks like a sound one, so the job sees a single sick disk, and goes on. It knows that it has not read that disk, and could wait as it does for an absent node.
By the code, it likewise goes on if the only copy lies under [another rank](two-hosts-that-swap-ranks-lose-and-delete-acknowledged-reads.md), beside the folder of a node that is not blank,
or if an unreadable disk recovers and fails again before the first team has read it.

**Fix.** There is none yet. To wait for every unreadable disk would stop each job with an open stream that starts with one sick disk, which the guide says goes on. That has not been tried.

**Test.** `tests/known/histories/old-disk-and-unreadable-disk-let-other-reads-in.sh`, which is expected to fail.
