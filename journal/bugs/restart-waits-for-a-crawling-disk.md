# A simulated job that is restarted waits for a crawling disk for longer than the judge allows

**Found by.** A sweep of fresh seeds. Seed 11007852 of the jobs with mate pairs fails.

**How it showed.** One of three nodes has a disk that takes 0.4 s for each call, and a broken link has left it as one of a team of two. The job fails at its pause limit of 10 s. After the restart, that node checks its saved batches for over a minute.
The others cannot go on without it, and the judge finds no progress.

**Cause.** A node checks all of its batches before it joins. The simulator also starts its nodes without the part that [tells the others to wait](resume-fails-while-nodes-check-their-batches.md), so they give up and are started again meanwhile.

With that part, the others waited, but the judge still found no progress, since it did not count the check.

**Fix.** The judge was wrong. A resumed job with a stream needs every node, and the manual says that it waits for as long as a check advances. The judge now takes each read of a sick disk by a starting node for progress.
A check that stands still fails the seed as before.

**Test.** `seeds_in_which_a_restart_needs_a_crawling_disk_pass`.

**Cost.** None. The product is unchanged.
