# A lab's results were closed to the lab

**Found by.** An independent tester of mounts and links, a model. It came of [closing the results of reads that only the user's group can read](moved-secret-is-repeated-in-the-log.md).

**How it showed.** The user's folder had the mode 750 and the lab's group, below a folder of another user's. The results got the mode 600.

**Cause.** The group was held against that of any folder in which another user can rename.

**Fix.** It counts only in a folder that a group can write to.

**Test.** `a_folder_of_the_group_below_another_users_closes_no_results`.

**Cost.** Below a folder that a wider group can write to, the results are still closed, and need `chmod`.
