# A node was refused by a job that was drawn anew from the same files

**Found by.** A sweep of the simulator: seed 41031448.

**How it showed.** Seven of nine nodes lost their disks and were started again, while two were paused. The job succeeded with the right contigs. A node that woke exited with 1, as "left over from an earlier job; start it again".

**Cause.** Most nodes may draw a job of files without hearing the rest. It gets a new id, and a process that has worked on one job never joins another.
Under `--peers` a new job needs every node, or `--gone`. So it takes a launcher that replaces most tasks of a run and leaves the rest alive.

**Fix.** Where all nodes have one command, such a node stands by if it has the same files and the same OUT, and ends as the job does.

Once jobs had become faster, the same seed ended the new job before the paused node woke. That node met nobody, and did not know the result in its OUT, whose id follows from the new job's. It gave up after the pause limit.
The receipt now names its job. A node whose OUT was empty at its start takes a result for its own if that has the same options and exactly its files.

| Other option | Why not |
|---|---|
| Exit with 75 | A loop would start a leftover of the last sample again within the next one's job |
| Begin again as a new incarnation | It could then work too, but the node's threads may still hold the old job's memory and files |

**Test.** `a_node_whose_job_was_drawn_anew_succeeds_with_that`, which was an expected failure, and that seed.

**Cost.** The node does no work in the new job.
