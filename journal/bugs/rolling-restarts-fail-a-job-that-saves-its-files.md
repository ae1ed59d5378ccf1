# Restarts that came less than 16 s apart failed a job that could advance

**Found by.** A tester of the core, by reading. A developer then showed both cases on real processes.

**How it showed.** Three nodes of four were restarted in turn, 8 s apart, while a slow network drew out the saving of a file. The job ended with
`no progress for 25 s`, though its saved batches grew all the time. So did a job of three nodes, of which one was restarted at once every 8 s.

**Cause.** Only a later phase or a long epoch counted as progress. And a node that was back before its loss had been noticed was in the very
team that recorded the loss, so the rule for nodes that keep crashing never held it back.

**Fix.** A team that holds more batches than any before it has made progress. A new leader is told that number with the time in trouble. From its
third loss on, a node is not in the team that records the loss, unless the job would pause without it.

**Test.** `rolling_restarts_do_not_fail_a_job_that_saves_more_and_more_of_its_files` and
`a_node_that_is_always_back_before_it_is_missed_does_not_fail_a_long_phase`. Without the fixes, both jobs failed at the pause limit.

**Cost.** While the reads are being saved, a heartbeat has one more number. In later phases a new team repeats the work since the last checkpoint, so restarts of ever other nodes
that leave no time to finish it still fail the job at the pause limit.

**Independent check.** Four jobs of two to four nodes were each given twelve restarts, 2 s apart, while a stream came in, and all gave the
reference's contigs. The slow saving of files was checked only by reading, which found no fault.

**What is left.** The failure in later phases breaks no promise. It takes the loss of node after node, and a job that then keeps nothing of its work for the whole pause limit is
promised to fail loudly, and to be resumed by the same command. One node that keeps crashing is held back.
