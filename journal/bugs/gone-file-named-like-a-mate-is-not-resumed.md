# A job was not resumed without one of two files that were only named like mates

**Found by.** A tester of the clients.

**How it showed.** `lane_1.fq` and `lane_2.fq` had been saved as single reads, and one was deleted. The same command could not "find the
mates of" the other.

**Cause.** Files that cannot be looked at are paired by their names. What the state knew was used only if both were gone.

**Fix.** It is used if either is gone.

**Test.** `a_job_is_resumed_without_one_of_two_files_that_are_only_named_like_mates`, which gave that error.

**Independent check.** The script that showed the bug holds. No further case was tried.
