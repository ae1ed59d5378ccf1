# A differing copy of a file passes if its host is lost (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** One of three hosts had other bases in the middle of its copy, which is refused without a fault. When that host was killed during the reading, the others exited with 0, with the contigs of their own copy.

**Cause.** Only the members of a team compare their copies, once all reads are in.

**Fix.** There is none. Take two jobs in which a host dies for good before it has read some byte of its copy. In one that byte is the same as on the others, and in the other it differs. No process ever sees
anything else in the two, yet the first must succeed, since a job of files outlives a lost host, and the second is to be refused. To have each host digest its copy before it joins only moves the moment: it may die
while it does that.

What can be told is mended. Sizes and ends are compared at the start, the result is that of one copy and never of a mixture, and a host that comes back compares its copy and fails, as does `thresh check` there.

**Test.** [The script](../../tests/known/hosts/differing-copy-passes-if-its-host-is-lost.py) is expected to fail.

**Cost.** None.
