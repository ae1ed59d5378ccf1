# Peers that share a disk are not refused at once if their copies cannot fit on it (open)

**Found by.** A developer, while going through what was left of [an earlier fix](disk-for-a-job-is-underestimated.md).

**How it showed.** Three peers had their state folders on one disk, with room for one copy of the reads and not for two. They began, filled it, and exited with 75, though the guide says that such a job is refused at once.

**Cause.** The leader adds up the free space that each node reports.

**Why it is open.** Nodes would have to find out which of them share a filesystem, even from different hosts, and a wrong refusal would be worse than a late failure. No fix was tried.

**Test.** [The script](../../tests/known/histories/peers-that-share-a-disk-each-count-its-room.sh) is expected to fail.
