# A node that was meant for the next sample joined the running job, and exited with 0

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In a loop over samples, one host went on to the next while the others were still at the last. It published the last sample's contigs, or
added its reads to them: `coordination/next-jobs-node-joins-the-running-job`, `known/next-jobs-node-publishes-running-job` and
`files/loop-over-samples-mixes-two-without-a-job-name`.

**Cause.** Two samples can have the same command line on a host, so without a name the leader had to guess which job a node was meant for.

**Fix.** `--peers` needs `--job-name`.

**Test.** `a_node_without_a_job_name_is_refused_before_it_makes_any_file`. Without the fix, the node starts and looks for a leader.
`a_node_of_a_job_with_another_name_is_refused` shows what the name does.

**Cost.** An option that was optional is needed. Two samples that are given one name, and have the same commands on a host, still cannot be told apart there.

Nor can two that differ in OUT, if the first has not begun: a command with another OUT is just what a user gives who mends a host that was refused for its OUT.
With one name for both samples, the three scripts therefore still show their bug.

**Changed tests.** Every test of `--peers` now gives a name, the same for all of its jobs. The copies of the three scripts give each sample its own.

**Independent check.** The three copies differ from the scripts only in giving each sample a name, and the copy of the checker does the same in its three families of overlapping jobs. That is sound, since a job without a name is now refused.
They show nothing about one name for two jobs that overlap, which stays unsafe, as the cost says.
