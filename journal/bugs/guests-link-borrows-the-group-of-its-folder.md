# A guest's link borrowed the group of its folder

**Found by.** An independent tester of the fixes to joins and guards, a model.

**How it showed.** A guest outside the lab's group had a folder with that group and the mode 2750. Links there led to reads that only the group could read. thresh followed them, and the guest could read the contigs.

**Cause.** A link's group was taken for one of its maker's. A setgid folder lends its group to anybody who can write there, and the link keeps it when it is moved out.

**Fix.** Where the host knows the maker's account, only that says what groups they have. Elsewhere the link's group counts, unless its folder is setgid and they could write there without being a member.

**Test.** `a_guests_link_does_not_borrow_the_group_of_its_folder`.

**Cost.** On a host without their account, and in a container, a member's link in a setgid folder of their own is refused if only the group can read its target.
A guest's link that was moved to a folder without that bit still looks just like a member's there. So where only the link's group lets it be followed, the results are closed to all but their group.

**Mended again.** An independent tester of the fixes, a model, showed that a container refused a member's link in root's setgid folder, since it shows both as one. There, the link's group counts again in any folder that just its group can write to.
