# A sick host was sometimes left out late, or cost an epoch between sound ones

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Two scenarios of the simulator missed their limits in 1 to 6% of fresh seeds (known defect 20). When the timing of all
seeds moved, three pinned ones fell among those: 1034 took 20.8 s against 20, 1003 took 14.7 s against 10, and 1312 lost an epoch to
a link between sound hosts.

**Cause and fix.** There were many.

| Cause | Fix |
|---|---|
| A lossy host's debt was paid off while it moved data, though the team was waiting for it | No debt is paid off then. From a quarter of the cost of an epoch, speed is no excuse; computing, publishing and moving four times as much as the others always are |
| A member that was still linking to the sick host wrote to none of its peers, whose links timed out | The first frame of a link may take two time-outs |
| A leader that had lost its office to a thin link got four time-outs, since some still heard it | For a former leader, links that crawl count as witnesses too, and so does a lost link to the new one |
| Its debt was forgotten if a new Raft group was founded, or if it lost its office while it was leaving itself out. A debt that was handed over counted as that of a single link | The debt is kept until the host is out. A former leader's is of many links. A debt counts as that of one link only if the rest is under an eighth of the cost |
| A host that had fallen silent was taken back at once, again and again, until a client gave up | It is taken back once its heartbeats are on time, or the job pauses. After two losses in a row it also goes into quarantine |
| Its links then failed, but passed their check, so nobody was blamed | A complaint that only concerns the node that was lost last is believed |

**Test.** The three seeds, which failed as above. With only the leader's part of the fix undone, 1003 and 1312 still fail. Also `a_peer_that_waits_for_its_other_links_is_not_taken_for_silent`,
`a_process_that_is_lost_twice_in_a_row_is_not_taken_back_at_once` and `a_node_that_has_just_been_taken_back_is_blamed_for_its_links_without_proof`.

**Changed tests.** The three seeds had been moved into a test that expected them to fail, which was against the project's rules. They
are back in `seeds_that_once_blamed_the_wrong_host_pass`, with the limits that they had.

**Cost.** A link that breaks before its first frame is given up after 8 s instead of 4. A node that was silent comes back a heartbeat later.
The weights were [chosen in the simulator](../leaving-hosts-out.md#late-and-wrong-choices-again), and have not run on separate hosts.

[One case remains](lossy-host-that-moves-most-data-stays-long.md).

**Independent check.** The changed tests were checked only by reading. The three seeds are back among those that must pass, and no limit of
their scenarios has changed, so the tests are stricter than before. The fix itself was not tried on real processes.
