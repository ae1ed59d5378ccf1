# Folders of the first release displace an upgraded job

**Found by.** Independent testers of the operator's tools and of faults at sites, both models.

**How it showed.** After one start of `4f0f696`, or a restored backup (`restored-backup-from-before-the-upgrade-deletes-acknowledged-reads`), the older folders won. A closed stream took other reads.

**Cause.** The upgrade gave them a generation without a look at the jobs beside them.

**Fix.** It refuses if a current job of that name has a stream, and names both. To prefer the one with batches would not do: both may have some, and each peer would decide alone.

**Test.** `folders_of_the_first_release_that_appear_beside_an_upgraded_job_do_not_displace_it`.

**Cost.** The user removes one of the two, even if it is empty.
