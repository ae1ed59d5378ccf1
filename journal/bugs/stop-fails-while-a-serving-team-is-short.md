# `stop` failed at one side of a serving job, though it could have reached the other

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** `stop` said that the job had ended where it was heard, and that other nodes may be going on. That had three causes.

1. In seed 9304866, the two hosts of a job each had a leader after a partition. The first was stopped and succeeded, and the second had just failed at its pause limit. A repeated `stop` failed.
2. A `stop` on the second of two hosts failed if a partition healed meanwhile, though the client could by then reach the first.
3. In seed 9312588, a job on three nodes had a team of two, whose first member went mute for good.

**Cause.** In the first case, the leader that had succeeded gave way to the later Raft group, which knew nothing of the stop. In the second, the client took the word of
the first leader that it met, while two groups can take over ten seconds to become one.

The third is no fault of the job's. The first member of a team of two may serve on alone, and the rest see the same silence whether it does or is mute. So `stop` must fail, as the guide says.
The simulator's judge did not know that answer.

**Fix.** A leader whose job has succeeded gives way to no other group. And a client whose stop is not final at once asks every node too, over new connections. It succeeds if any leader acknowledges the stop,
which a leader does only by the same rule as before.

A partition that heals only after the client's side has given up and ended can still leave `stop` with exit 1 and the same words, even if the other side then hears of the end. Nothing has
shown the client that it did. That happened in 3 of 200 simulated runs that healed two to six seconds after `stop` had begun.

**Test.** `seeds_in_which_a_stop_once_failed_pass`, and `a_stop_reaches_both_sides_as_a_partition_heals`, of whose 16 seeds 7 fail without the fix.
`a_stop_fails_while_the_first_of_a_team_of_two_serves_on` shows that the failure in the third case is needed.

**Changed tests.** The judge accepts that failure, and the end of the nodes that have heard of the stop, only while its own reckoning says that they lack the witnesses to go on.
It also lets such nodes fail for want of the first member if that has been stopped, and has succeeded, beyond a partition that never heals. Seed 10001799 does that, with or without the fix.
After the check below, that too needs the judge to have found a want of witnesses itself.

**Cost.** A `stop` that fails can take up to eight seconds more if nodes are silent. One that is not final within a second makes a connection to every node.

**Independent check.** A `stop` on the second of two hosts succeeded in all three runs in which the partition healed meanwhile, and in 90
runs with random partitions, pauses and restarts no lookup was answered after any of the 51 stops that succeeded. But a host that came back
with an empty disk, cut off from the one that served, acknowledged a `stop` while the job served on, as it did before the fix. The old judge
was wrong and its first change is as strict as the guide, but the second goes by a node's own words, and does not check that the side which
was stopped had the first member or won a tie.

**A later check.** By reading, the judge's added condition only narrows its excuse, so it is stricter. It asks whether witnesses were
wanting at any time of the run, and not whether they still are.
