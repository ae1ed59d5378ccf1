# A leader whose pipe had brought other reads exited before it had told all nodes

**Found by.** A run of all tests, in `peers_resume_with_the_same_pipe_and_no_other_when_its_node_has_lost_its_disk`.

**How it showed.** Two nodes exited with 1. The third looked for a leader for two minutes, and exited with 75.

**Cause.** [The refusal](same-pipe-does-not-resume-after-one-lost-disk.md) ends the job, and voters then stay for a second to say so. But the failure of the pipe ended its
process at once, and that was the leader's.

**Fix.** If a pipe fails and the job has ended, the process stays until its node is done.

**Test.** That test, unchanged. It is a race, which failed in 3 of 96 runs without the fix and in none of 96 with it.

**Independent check.** In 44 resumes on 2 to 7 nodes with other, cut, late or no reads in the pipe, on the first node or another, every node
exited with 1 within four seconds, and the right reads then finished the job. In 235 random schedules with two pipes, kills, pauses and lost
disks, no node exited with 0 beside the contigs of other reads.
