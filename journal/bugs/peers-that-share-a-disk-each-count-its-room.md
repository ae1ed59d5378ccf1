# Peers that shared a disk were not refused at once if their copies could not fit on it

**Found by.** A developer, while going through what was left of [an earlier fix](disk-for-a-job-is-underestimated.md).

**How it showed.** Three peers had their state folders on one disk, with room for one copy of the reads and not for two. They began, filled it, and exited with 75.

**Cause.** The leader added up the free space that each node reported.

**Fix.** Each node also names its filesystem: by the server's export, or by the kernel's boot id and the device, and in both cases by its size, in which folders with quotas differ. Room under one name counts once.
Nodes that share a filesystem under different names are counted as before, so doubt causes no refusal.

**Test.** `peers_that_share_too_small_a_disk_are_refused_at_once`, which filled the disk without the fix.

**Cost.** A hello has 8 more bytes.
