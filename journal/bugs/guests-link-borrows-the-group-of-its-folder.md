# A guest's link borrows the group of its folder (open)

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** A guest outside the lab's group had a folder with that group and the mode 2750. Links there led to reads that only the group could read. thresh followed them, and the guest could read the contigs.

**Cause.** By reading, `User::who_made` takes a link's group for one of its maker's, unless the folder is setgid and writable by all. A setgid folder lends its group to anybody who can write there.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/neighbours/guests-link-borrows-the-group-of-its-folder.sh) is expected to fail.
