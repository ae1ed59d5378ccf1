# A differing copy of a file passes if its host is lost (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** One of three hosts had other bases in the middle of its copy, which is refused without a fault. When that host was killed during the reading, the others exited with 0, with the contigs of their own copy.

**Cause.** Only the members of a team compare their copies, once all reads are in.

**What was tried.** Nothing. The survivors [see the same as if it had been equal](../knowing-a-source-by-its-reads.md#what-stays-unseen). Each host could digest its copy before it joins, at the cost of reading it once more.

**Test.** [The script](../../tests/known/hosts/differing-copy-passes-if-its-host-is-lost.py) is expected to fail.
