# Rare seeds of the simulator still fail (open)

**Found by.** Sweeps of fresh seeds. At `b4276efb`, 12 of 50,000 failed, against 4 before the redesigns, with another mix of runs. None gave a wrong result or lost a read.

## Mended

| Seeds | What happened | Cause | Fix |
|---|---|---|---|
| 27013784, 27034505 | A client was told that its job had ended | It had been given the id of a job that no disk had yet, and that was drawn anew | A node names its job only once it has worked on it |
| 27071559 | Half of the nodes found no leader for 10 s | A node did not call a leader that polled it while an earlier call, to that leader's old address, was open | It always answers a leader's poll with a heartbeat |
| 27071728, 27071915 | A client got no answer for 20 s | Its one search for a relay met only nodes that had moved. Its pings went through the relay that another call had found, so it saw no fault | A waiting call takes any relay that is found |
| 27022746 | A serving job stayed in doubt, though most of its team was there | By the log and by reading, the team was formed before all had found the new leader, and only a newcomer could end its doubt | A team in doubt is replaced once the rule of succession allows it |
| 31006053, 12015586 | A serving job of two nodes published, and then made no progress | [Each had founded a group, and both followed one](leader-without-followers-never-gives-way.md) | The other gives way |
| 21000023, 21000178, 31100604, with a thin host | It stayed for half a minute or more, or its partner was left out | A host that kept falling silent was left out only if it was accused, and not if it complained | Either end counts. 21000178 now takes 12.9 s, where 10 are allowed |
| 27043526, 43015128 | A sound host was recorded as lost | A mute leader gave it up, and the job paused. The fault was recorded when the job went on, though the host was back by then | A leader that had lost every other host records only that the two were out of touch |
| 27048084, 42001982 | A restarted job stayed paused | It [waited for a crawling disk](restart-waits-for-a-crawling-disk.md) | The judge was wrong |
| 27048289 | Two nodes worked on after the third had finished alone | Only a minority looked for a success in OUT | Every short team looks, and takes a result that has appeared in its own epoch |

## Open

| Seeds | What happens | Cause |
|---|---|---|
| 27002124, 27016491, 31008017, 12010009 | The job succeeds, but other nodes fail | The first member of a serving team of two is cut off for good, serves alone and is stopped. The others [cannot learn of that](cut-off-node-asks-for-a-retry-that-cannot-work.md) from it |
| 27037980 | A sound host is recorded as lost | A mute leader gives it up. Once that is heard again, it probably forms a team with a third host before the other has found it |
| 41031448 | The job succeeds, but a node is refused as left over | Seven of nine nodes lose their disks while the other two are paused, and draw a new job of the same files |
| 31004231 | The second of two serving hosts fails in doubt | That is the stated rule. By reading, the judge wrongly takes two teams in doubt to have met. It is unchanged |
| 31100029, 31100260, 31100280, 31100294 | A job with a lossy host takes 20 to 25 s, where 20 are allowed | It runs up no debt during the sampling, which fits [the known cause](lossy-host-that-moves-most-data-stays-long.md) |
| 31100617, 31100859 | A lossy host is left out after 11 and 15 s, where 10 are allowed | One of its links is given a new connection first |
| 31100833, 31100821, 31100892 | A host that has recovered is not back within a minute | In the first, it had been left out three times, and its quarantine had grown. The others were not traced |

Six older seeds, and 27043526, pass now. Nothing shows that they were mended, since any change of timing can do that. Four of them could not be traced any more:

| Seed | What happened |
|---|---|
| 12011829 | A host that had no fault was left out as slow |
| 13005999 | One of four nodes had a full disk, and another a slow one. The job took each back in turn |
| 13023633 | Four nodes were lost as the job published. One of the rest learnt of no success |
| 13025370 | A paused serving job was stopped, and a node without a shared OUT failed with "stopped by a client" |

## Fresh seeds

| Seeds | Runs | Failed before | After |
|---|---|---|---|
| 10,000 from 31000000 | Random faults, racks, pairs and faults among the pairs, 2,500 each | 2 | 3 |
| 300 from 31100600 | `a_sick_host_is_named_and_left_out_until_it_recovers` | 4 | 4 |
| 900 from 31100000 | Three other scenarios with a lossy or thin host | 6 | Not run |

So fresh seeds show no gain. The causes that were mended are too rare for sweeps of this size.
After the last fixes, 1 of the 5,500 from 41030000 failed: 41031448, which fails without them too. They were 2,500 with random faults, 1,500 with racks, 1,000 with pairs and 500 series of jobs.

At `c709326c`, 9 of the 50,000 from 43000000 failed, none with a wrong result. They were 26,000 with random faults, 10,000 with pairs, 7,000 with faults among the pairs, 2,000 with mate pairs, 3,000 evaluations and 2,000 series of jobs.
Only the last below was traced.

| Seeds | What happens |
|---|---|
| 43001059, 43015128 | A host that had no fault is left out |
| 43003273 | The job succeeds, and a node does not exit |
| 43032206, 43038586 | The job succeeds, and a node fails |
| 43040156, 43044360 | A node fails for a reason that the judge does not allow |
| 43049845 | A client is told that the job has no such stream, though nothing is lost |
| 43014881 | The simulator itself hung. `retry_unreadable` waited for a lock that `watch_gaps` held while it read, and the simulator runs both on one thread. Mended: that lock is gone, and the seed is in `a_seed_that_once_hung_on_a_lock_of_the_store_passes`, though its timing has changed too |

**Test.** `rare_seeds_are_expected_to_fail`, and the tests of the linked bugs. The mended seeds, but for 21000178, are among those that must pass.
Each expected failure that passes was at first only named at the end of a run. That failed no test, since any change of timing can bring it about.

**Races.** `expect_failure` now fails if its seed passes, unless the seed is among `RACES`. Eleven were put there at `4d8eec97`. Six more passed after the store and the stop were mended: 21000178, 27016491, 27048289, 31004231, 43003273 and 43049845.
Those six must now go on passing. None of the 17 has been traced, so a pass may show only that the timing has changed.
