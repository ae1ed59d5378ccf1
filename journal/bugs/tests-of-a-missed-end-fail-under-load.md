# Three tests of a missed end failed on an overloaded machine

**Found by.** Two runs of CI, with about seven runnable threads for each core.

**A paused host with a differing copy.** The node refused its copy rightly, but its folder was still there, which the test forbade. A node keeps the record of the end by design, unless the leader's own news has reached it.

The first guess was that it keeps the record only if it learns of the end from OUT, after ten seconds. So the test allowed the record after a wait of 5 s, and failed again, on a node that had left within a second.
The simulator showed the third history in 3 of 16 seeds. The leader has no connection to the paused node, and cannot make one. Another node has one, and its news waits in the socket.

**Changed test.** `a_host_that_was_paused_does_not_succeed_with_the_contigs_of_another_hosts_differing_copy` cannot choose among these histories. It demands the refusal, and that nothing stays but the record of the end and its mark.
`nor_does_one_that_learns_of_the_end_only_from_out` forces the record by a cut. The scenario `a_paused_node_keeps_a_record_of_the_end_only_if_the_leader_has_not_told_it` demands that a node which the leader has told leaves none.

**Five nodes that were cut off or paused while three finished.** The five assembled the reads again, and published the same. The three had needed 23 and 27 s. Those that are cut off go on by design after a third of the pause limit, which is 20 s in these tests.
The tests are unchanged, and need the three to finish within that time.

The paused five should have waited all the same. The first guess was that discovery had missed the pause, since it noticed one only in its sleep, and not in a poll.
There were two more causes.

- It counted the pause as time that it had given the silent voters. So it founded a group at its first poll, whose old connections were still silent.
- It took itself to be in touch again if it seemed to have a leader seven heartbeats after the pause. Answers that had waited in its sockets could make it seem so. This showed when the test failed once more, with the first cause mended.

**Fix.** Any sleep or poll that ends 8 s late shows a pause. That time is no part of the wait. Only the answer to a heartbeat that was sent after the pause puts the node in touch again.
A timer of its own for noticing pauses was tried first. It changed the order of events in every simulated run, and so the outcome of seed 21000178.
The wait also began anew after each pause at first. An independent tester of the fixes, a model, showed that a job in time slices of under 30 s then never goes on without a dead host.

**Tests.** The scenarios `nodes_that_were_paused_still_give_silent_voters_their_time` and `nodes_that_were_paused_take_no_old_answer_for_a_sign_of_life`. Without their fixes, a group is founded in 12 of 12 and in 6 of 8 seeds. `a_node_that_is_paused_again_and_again_goes_on_without_a_dead_host` has the time slices.

**Cost.** After such a pause, nodes whose voters really are silent wait for what is left of their 30 s.
