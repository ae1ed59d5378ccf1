# Old contigs that were open in a viewer on NFS failed every later command in that OUT

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [the swap](failure-in-the-swap-loses-both-assemblies.md), which had caused
it, on a model of how NFS deletes. After a forced job had succeeded, the step with which `check` and every job begin failed
with "Directory not empty".

**Cause.** NFS keeps a deleted file under a hidden name for as long as a process of that host has it open. The old contigs
were deleted in the writer's private folder, which then could not be removed, and looked like a killed swap.

**Fix.** An old file is moved back into OUT under the name of a draft, and is deleted there.

**Test.** `old_contigs_that_a_viewer_has_open_on_nfs_are_in_no_later_commands_way`, which failed in that way. No real NFS
was tried.

**Cost.** One more rename for each old file.

**Independent check.** It held on the reviewers' model of NFS, through FUSE. Two old results were kept open during a forced
job, and became hidden files in OUT itself. Two more forced jobs succeeded, one from a second host, with other contigs open
too. The hidden files went when they were closed. No real NFS was tried.
