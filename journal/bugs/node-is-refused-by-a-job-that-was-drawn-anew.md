# A node is refused by a job that was drawn anew from the same files (open)

**Found by.** A sweep of the simulator: seed 41031448.

**How it showed.** Seven of nine nodes lost their disks and were started again, while two were paused. The job succeeded with the right contigs. A node that woke exited with 1, as "left over from an earlier job; start it again".

**Cause.** Most nodes may draw a job of files without hearing the rest. It gets a new id, and a process that has worked on one job never joins another.
Under `--peers` a new job needs every node, or `--gone`. So it takes a launcher that replaces most tasks of a run and leaves the rest alive.

**What was weighed.** Nothing was built. Exit 75 would make a loop start a leftover of the last sample again within the next one's job. Exit 0 needs proof that the new job has the same reads.
The process could begin again as a new incarnation, which would be admitted like any restart. That is the fix to try.

**Test.** `a_node_whose_job_was_drawn_anew_takes_part_in_that` is expected to fail.
