# A resume failed if nodes took longer than the pause limit to check their batches

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** On a slow disk, a node whose folder was empty gave up for want of a leader, in every attempt
(`disks/resume-fails-while-nodes-check-their-batches`). A job that was paused for one such node failed likewise, and so
did a client.

**Cause.** A node answered nobody until it had read its batches, so the others could not tell it from one that hangs.

**Fix.** From its first second on, such a node answers every call. While its check advances it says so, and that
restarts the time limits of a node without a leader, of a paused job and of a client.

**Test.** `a_node_without_a_leader_waits_for_those_that_check_their_batches` and
`a_paused_job_waits_for_a_node_that_checks_its_batches`. Without the fix the client and the job give up.

**Cost.** One more kind of response in the protocol.

**Independent check.** The reviewers' case holds. With a pause limit of 10 s, a disk that took 6 s or more for each read counted as hung,
and the job ended with 75. Reading the fix found no fault.
