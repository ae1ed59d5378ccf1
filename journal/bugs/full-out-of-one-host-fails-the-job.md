# A job failed because the OUT of rank 0, or of one holder of parts, was full, though other hosts had room

**Found by.** A developer, while mending [the same for a second copy](full-out-of-the-second-copy-fails-the-job.md).

**How it showed.** Three peers had an OUT each, and one of those had no room. All exited with 75.

**Cause.** Only the folder of a second copy counted as one host's trouble when it was full.

**Fix.** One rule holds for every folder. The team finds out which members share one before it writes. A member whose folder
is full is left out if two nodes on other hosts have another folder. For parts, and for the results of a stream, those must
be on two hosts. Otherwise the job ends as before, and can be resumed.

**Test.** `the_other_hosts_publish_if_the_first_has_no_room` and `the_other_hosts_keep_the_parts_if_one_has_no_room`, whose
jobs failed without the fix. `a_full_folder_that_the_others_cannot_stand_in_for_ends_the_job` holds the limits. Small
`tmpfs` folders, out of blocks or of inodes, gave the same by hand.

**Cost.** Two more epochs, and the results are on another host than the first, which the log names. If every host's own OUT
is full, the job now goes on trying until its pause limit. A job of two nodes still fails, since a team needs two while both
are alive.

**Independent check.** The OUT of rank 0 or 1 was a full `tmpfs`, in forced jobs with a file, a pipe or parts. All six succeeded and left no
old assembly. The four without parts were compared with the reference and agreed, and those with a pipe had two copies.

**What is left.** The job of two nodes was [mended later](full-out-fails-a-job-of-two-nodes.md).
