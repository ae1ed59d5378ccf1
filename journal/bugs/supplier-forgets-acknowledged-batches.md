# A member with a full disk forgot what it had bound, and the next team took other reads

**Found by.** An independent check of an earlier fix.

**How it showed.** In the check of [the fix for one full disk](one-full-disk-fails-a-job-with-a-stream.md). The three other nodes came
back with empty disks, and other reads were acknowledged under the old names, though the fourth had run all along.

**Cause.** It kept bindings only in the handler of one epoch. Yet a team may rely on any one member of the last that has run since.

**Fix.** Its store keeps them in memory, and brings them to each later team. They are written once the disk is fit again.

**Test.** `a_supplier_with_a_full_disk_tells_the_next_team_what_has_been_acknowledged`. Without the fix, other reads were acknowledged.

**Cost.** Each team that has such a node begins with two more exchanges.

**Independent check.** By reading only, and no fault was found.
