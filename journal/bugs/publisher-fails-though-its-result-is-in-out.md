# A publisher exited with 75, though its OUT held the job's result and other nodes had exited with 0

**Found by.** A developer, in the simulator.

**How it showed.** In two random seeds of the simulator. In one, a publisher was stopped while the other of two hosts finished the job, and then woke as a leader of its own. In the
other, most nodes were restarted after publishing while one was lost for good, so the job paused until its limit.

**Cause.** After a failure, a node looked in OUT only if it had not worked on the job, or was itself waiting for batches.

**Fix.** It also looks if the leader has told it that the job was in trouble, or if its drafts have been removed.

**Test.** `a_publisher_that_wakes_alone_after_the_end_succeeds` and `a_publisher_succeeds_if_its_job_is_paused_for_good_with_the_contigs_in_place`, in the simulator. Both fail without the fix.

**Cost.** None.

**Independent check.** Three times, a publisher was stopped with its drafts in a shared OUT until the other node had finished. It exited
with 0 on waking, the contigs were right, and no draft was left.
