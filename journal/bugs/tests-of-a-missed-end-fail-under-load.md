# Three tests of a missed end failed on an overloaded machine

**Found by.** Two runs of CI, with about seven runnable threads for each core.

**A paused host with a differing copy.** The node refused its copy rightly, but its folder was still there, which the test forbade. It had left 11 s after it woke, so it had learnt of the end from OUT.
Usually the news waits in its socket. A node that has not had the news cannot tell who else has missed it, and keeps its record by design.

**Changed test.** `a_host_that_was_paused_does_not_succeed_with_the_contigs_of_another_hosts_differing_copy` still demands that the folder is gone, unless the node has waited. It may then hold only the record of the end and its mark.
`nor_does_one_that_learns_of_the_end_only_from_out` forces that history by a cut.

**Five nodes that were cut off or paused while three finished.** The five assembled the reads again, and published the same. The three had needed 23 and 27 s. Those that are cut off go on by design after a third of the pause limit, which is 20 s in these tests.
The tests are unchanged, and need the three to finish within that time.

The paused five should have waited all the same, since they found the three gone. Discovery notices a pause only if that falls in its sleep, and not in a poll. That is the likely cause, but it has not been shown, and nothing was changed.
