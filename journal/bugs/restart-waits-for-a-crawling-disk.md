# A simulated job that is restarted waits for a crawling disk for longer than the judge allows (open)

**Found by.** A sweep of fresh seeds. Seed 11007852 of the jobs with mate pairs fails.

**How it showed.** One of three nodes has a disk that takes 0.4 s for each call, and a broken link has left it as one of a team of two. The job fails at its pause limit of 10 s. After the restart, that node checks its saved batches for over a minute.
The others cannot go on without it, and the judge finds no progress.

**Cause.** A node checks all of its batches before it joins. The simulator also starts its nodes without the part that [tells the others to wait](resume-fails-while-nodes-check-their-batches.md), so they give up and are started again meanwhile.

With that part, the others waited, but the judge still found no progress, since it did not count the check.

**Fix.** The judge was wrong. A resumed job with a stream needs every node, and the manual says that it waits for as long as a check advances. The judge now takes each read of a sick disk by a starting node for progress.
A check that stands still fails the seed as before, and so does one that reads more than a single check can need.

**What stays open.** The wait itself. The others cannot do without that node, since its disk may have the only record of an acknowledged batch.

| Option | Why it was not built |
|---|---|
| Read ahead | It would hide the wait in the simulator, whose disk charges for each call. On a real one the kernel does that, and the bytes take the time |
| Join once the bindings are read, and check the batches later | A team counts each copy from its first step, and takes the totals of the reads from their bodies |

**Test.** `seeds_in_which_a_restart_needs_a_crawling_disk_pass`. `a_resumed_job_does_not_wait_for_a_crawling_disk` is expected to fail.

## A node that outlasted its job

A node finished its check before it looked whether the job had succeeded without it. Seed 27048289 showed that.

**Fix.** It looks at OUT every 10 s during the check, and leaves the rest unread once the job has succeeded. A stream's folder is deleted only if it has been read whole, so with a stream it first goes on for the pause limit.

**Test.** That seed, and `a_node_that_checks_a_crawling_disk_ends_with_its_job`.

**Cost.** A stream's folder that takes longer still may be kept, with a warning. A node with an OUT of its own cannot see the success, and finishes its check as before.
