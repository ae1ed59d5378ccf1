# A simulated job that is restarted waits for a crawling disk for longer than the judge allows (open)

**Found by.** A sweep of fresh seeds. Seed 11007852 of the jobs with mate pairs fails.

**How it showed.** One of three nodes has a disk that takes 0.4 s for each call, and a broken link has left it as one of a team of two. The job fails at its pause limit of 10 s. After the restart, that node checks its saved batches for over a minute.
The others cannot go on without it, and the judge finds no progress.

**Cause.** A node checks all of its batches before it joins. The simulator also starts its nodes without the part that [tells the others to wait](resume-fails-while-nodes-check-their-batches.md), so they give up and are started again meanwhile.

**What was tried.** With that part, the others waited, but the judge still found no progress, since it does not count the check. So the judge may be wrong. It is unchanged.

**Test.** `a_restart_that_needs_a_crawling_disk_is_expected_to_take_too_long`.

**Independent check.** The bug is open, and its seed was not run again. The judge's limit is unchanged, and the test expects the very
failure that the entry describes.
