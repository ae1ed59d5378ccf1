# The check for disk under `--peers` was too lenient, and `plan` named too little

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Hosts that each brought their own reads passed the check and filled their disks later. `plan` was up
to a third low.

**Cause.** Each host took its files to be shared by all. `plan` left out the checkpoints, and expected no spills in the
memory that it named.

**Fix.** Each node tells the leader its free space and how its files pack. The leader refuses a new job if two copies of
all distinct files cannot fit. `plan` has [rates for the rest](../plan.md#checkpoints-and-spills-on-disk). Nodes that
share a disk still each count its room, since nothing tells that reliably, and a wrong refusal would be worse.

**Test.** `hosts_whose_reads_together_cannot_fit_on_their_disks_are_refused_at_once` and
`the_disk_of_a_plan_has_room_for_the_checkpoints`. Without the fixes the job begins, and the plan is below what is used.

**Cost.** A node of `--peers` samples a megabyte of up to 32 lanes at its start. The refusal comes once all hosts have
joined. One more field in the protocol.

**Independent check.** Three hosts with their own plain or compressed reads, which need 10M on each, were refused at once with disks of 6M
or 9M, and succeeded with 12M; `plan` named 13M. One tiny disk of three was accepted and two were refused. Kept state on nearly full disks
was not refused.

**What is left.** Nodes that share a disk were [another bug](peers-that-share-a-disk-each-count-its-room.md).
