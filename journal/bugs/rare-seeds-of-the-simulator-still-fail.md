# Rare seeds of the simulator still fail (open)

**Found by.** Sweeps of fresh seeds. At `b4276efb`, 12 of 50,000 failed, against 4 before the redesigns, with another mix of runs. None gave a wrong result or lost a read.

## Mended

| Seeds | What happened | Cause | Fix |
|---|---|---|---|
| 27013784, 27034505 | A client was told that its job had ended | It had been given the id of a job that no disk had yet, and that was drawn anew | A node names its job only once it has worked on it |
| 52007292 | A client was told that the job has no such stream | It had been given the streams of a job that no disk had yet, and that was drawn anew | A node gives those only once it has saved the job, or has worked on it |
| 27071559 | Half of the nodes found no leader for 10 s | A node did not call a leader that polled it while an earlier call, to that leader's old address, was open | It always answers a leader's poll with a heartbeat |
| 27071728, 27071915 | A client got no answer for 20 s | Its one search for a relay met only nodes that had moved. Its pings went through the relay that another call had found, so it saw no fault | A waiting call takes any relay that is found |
| 27022746 | A serving job stayed in doubt, though most of its team was there | By the log and by reading, the team was formed before all had found the new leader, and only a newcomer could end its doubt | A team in doubt is replaced once the rule of succession allows it |
| 31006053, 12015586 | A serving job of two nodes published, and then made no progress | [Each had founded a group, and both followed one](leader-without-followers-never-gives-way.md) | The other gives way |
| 21000023, 21000178, 31100604, with a thin host | It stayed for half a minute or more, or its partner was left out | A host that kept falling silent was left out only if it was accused, and not if it complained | Either end counts. 21000178 now takes 12.9 s, where 10 are allowed |
| 27043526, 43015128 | A sound host was recorded as lost | A mute leader gave it up, and the job paused. The fault was recorded when the job went on, though the host was back by then | A leader that had lost every other host records only that the two were out of touch |
| 27048084, 42001982 | A restarted job stayed paused | It [waited for a crawling disk](restart-waits-for-a-crawling-disk.md) | The judge was wrong |
| 27048289 | Two nodes worked on after the third had finished alone | Only a minority looked for a success in OUT | Every short team looks, and takes a result that has appeared in its own epoch |
| 27002124, 43032206, 43038586 | The job succeeded, but other nodes asked for a retry | [Only the client reached them](stop-leaves-cut-off-nodes-to-ask-for-a-retry.md) | It tells them |
| 27037980 | A sound host was left out | [A mute leader went on with the first that returned](mute-leader-goes-on-without-a-sound-host.md) | It waits for the rest |
| 43001059 | A sound host was left out | [The end of a link that had failed by itself was spared](sound-end-of-a-link-goes-in-place-of-a-failed-one.md) | That end goes |
| 13005999 | A serving job made no progress | [It left out a slow node that it needed](slow-node-is-left-out-though-the-rest-lack-a-majority.md) | That node stays |
| 43014881 | The simulator hung | [A lock was held during a read](epoch-waits-for-a-read-that-hangs-in-the-background.md) | The lock is gone |
| 61034611 | A paused job elected a leader every 0.8 s, and never went on | [A new leader left its own group](new-leader-gives-way-to-its-own-group.md) | It goes only by answers in its own term |
| 61101062 | A batch stayed on one of two sound nodes | [The other listed a copy that nobody synced](unsynced-copy-counts-without-a-team.md) | It syncs |
| 61100263, 61100428, 61101717, 61102477, 61104453, 61105538 | A batch seemed short of copies | A cleaner had deleted all copies while the nodes were down, and a client was sending it again. The judge looked between the first sync and the last | The judge was wrong. It gives 3 s to a batch that was on no disk |
| 51001357, 51003419, 51015309 | A client got no answer from a job that rightly asked for `--gone` | Most hosts were replaced before they had begun their program. The simulated user counted only those that had, and gave no word | The simulator was wrong. Its user also counts half of all nodes |
| 58, with a second genome | A sound host was left out for a slow network | [Its own idle link was taken for the usual one](#seed-58) | A member is compared with the others only |
| 76, with regrouped reads | A sound host was left out for a slow network | [It was the only one left to send, in small frames](#seed-76) | A link is excused while its frames are prompt |

### Seed 58

Three hosts exchange the sample's windows within a send budget of 4 KiB. Each link then carries 100 small frames a second, or 93 KB, and is busy for most or all of the time.
Node 2 has sent its part after 12 s, and the other two go on for 5 s more. Each of those two now has one idle link coming in, so the median of the second-busiest links fell from 0.9 to 0.01.
Node 1 was charged with three of the four busy links, though the fourth, from node 0 to node 2, was as slow as any. Its speed did not excuse it: 185 KB a second, against 690 during ingest.

That median now leaves out the member that is judged. Nothing changes for a member whose links are busier than the median, as a sick host's mostly are.
A host that is the only one left to send, or that relays as in seed 76, has no such link beside it.
Two scenarios with a sick host had 100 fresh seeds each, from 81000000. Only 81000057 failed, both with the change and without it.

### Seed 1111

That of `a_sick_host_is_named_and_left_out_until_it_recovers` failed once the fix of seed 76 had made heartbeats larger. A host with a thin link was left out at 5 s, taken back at 11.5, and left out again at 22.
A client sent it a batch in both teams. At 23 s it took a view for fresh that another of its batches had fetched 2 s before, sent the batch there again, and then ran out of its 20 s, though a sound team had been at work for 3.
Renewing its time-out on hearing of a later team did not help, since it had not heard of one. The first fix, `033bf1be`, gave such a batch one more try. That treated one place where an old view did harm.
Now a view that has proved stale is replaced only by [one that has just been asked for](../../crates/cluster/src/client/latest.rs), and a slow answer no longer replaces a later epoch. Lookups had both flaws too. The extra try is gone.
Taking that host back so soon is not mended.

### Seed 76

Three hosts relay their messages, within a send budget of 4 KiB, over connections that take one frame at a time. A frame of 1 KB then passes every 10 ms, on any link.
After 3 s of the sample's exchange, only node 0 sends to both others. Its two links are busy for all and for half of the time, and no other is busy beside them.
Its speed did not excuse it: 152 KB a second, against 684 with the large frames of ingest. Packing the windows had hidden this, and it came back at `e8ca2eae` or before. Which change brought it back was not traced.

Each member now reports the mean delay of the frames on its busiest link, with their waits behind others, and the least latency of its links.
A link is excused if that delay is at most three times the usual latency: a round trip for the frame before it, and its own way. At twice that, a sixteenth is excused.
A thin link has a queue, a lossy one has time-outs, and a distant one has its own latency, so each of those delays its frames for longer.
An excuse by the number of frames in a second was not tried: a host that is lossy from the start would set that standard itself.

### A lossy leader

`a_host_that_falls_sick_during_the_assembly_is_left_out_once` once left out a lossy leader of four only after 27 s, and no seed replayed that. So that case is now a scenario of its own.
One of its 200 seeds from 83000000 failed, 83000042. Only one of the leader's links was busy, and the debt went to the sound end of that for 7 s. The leader was left out after 17 s, in a second new epoch.
Whether the 27 s had this cause cannot be known, but there too the leader ran up no debt. Seed 82000100 of the test below left out the sound end of such a link.

The heartbeats showed the sick end all along, since they came late from every other host. The links of an end that delays them now count four times.
Both rows have 150 seeds. Their build [connected ahead](../thousand-nodes.md#starting-and-ending), which changes the draws, so that 83000042 passed in either case.

| | A sound host is named | Left out after: mean | The three worst |
|---|---|---|---|
| Before | 5 | 7.6 s | 11.8, 12.4, 17.3 |
| After | 0 | 7.3 s | 11.1, 11.7, 12.2 |

In that seed, and later in seed 297 of `a_host_that_is_lossy_from_the_start_is_left_out`, a link to the lossy host was also given up. It passed the check, so the same team began another epoch.
A complaint is now believed if it concerns only the node that has the greatest debt, and whose host delays heartbeats. The epoch has to be paid for in any case.

### Seed 700402

This pinned seed took 65 s, for 60, after a change of timing. One of two nodes on a host was lossy, and both ran up the host's debt. The sound one reached the limit a moment sooner, and was left out alone.
A node now goes with its neighbour from three quarters of that debt. The seed had come to pass again by another change of timing, so it does not show this fix.
The host had also crawled for 30 s without any debt. That was not traced, and may be [the known cause](lossy-host-that-moves-most-data-stays-long.md).

It failed again, by 0.3 s, after changes to the client and to the heartbeats. The lossy node led, and lost its office while both had a debt. A new leader is handed only the greatest debt, which was the sound node's.
So that one was 1.5 s ahead, and was left out alone again. Links are charged to hosts, and cannot tell their nodes apart. Now a debt for the network takes along every node of that host that has any. The crawl is still there.

### Seed 81000057

`a_sick_host_costs_at_most_twice_the_time_and_ten_seconds` allows 67 s for this seed, in which a link of 20 Mbit/s holds up a client. The job needs about 60, and there the script's wait for any event gave up.
So the test was wrong: it could not wait for its own limit. Seeds 82000128 and 82000132 failed in the same way, with 50 s for the undisturbed job and a limit of 110. It now waits for each half of the same batches, with the same limit.

A change to the system was tried first. A client's batch went to the next partner if that owed fewer acknowledgements.

| The partner is passed over | This seed, in two builds | The worst time to leave a sick host out, in 40 seeds, where 10 s are allowed |
|---|---|---|
| Never | Over 60 s, twice | 10.0 s |
| If it owes more | 33 s, 60 s | 26 s |
| If it owes two more | Over 60 s | 10.0 s, and one seed failed |
| If it owes more, and has not stalled lately | 60 s | 9.1 s |

The gain was luck, and the first rule hides a lossy host from the leader, who does not see what a client waits for. None was kept. Such a host still doubles the time of a client that has many batches to send.

## Open

| Seeds | What happens | Cause |
|---|---|---|
| 12010009, 27016491 | The job succeeds, but other nodes fail with "stopped by a client" | The first member of a serving team of two is cut off for good, and serves alone. A stop [reaches the paused side too](stop-leaves-cut-off-nodes-to-ask-for-a-retry.md) |
| 43044360, 13013252, 9020060, 61102144 | A peer exits with 1, though a retry could work | It [misses the crash of the others](cut-off-node-asks-for-a-retry-that-cannot-work.md). `a_peer_that_misses_the_crash_of_the_others_asks_for_a_retry` scripts that |
| 51017370 | A client gets no answer for 34 s | Four of six nodes have moved. It finds relays for three of them, and none for the fourth. By reading, each try makes one search among three nodes, and the tries grow longer. No fix was tried |
| 61031236 | A node has not exited 190 s after the success, with a pause limit of 150 s | It is cut off, and has a failing disk and an OUT of its own. After 30 s it goes on alone, and only then does its pause limit begin. That was renewed once. [Mended](../cheap-losses.md#two-seeds-of-the-simulator) |
| 61034575 | A sound host is left out | Its link to a lossy leader fails a check. By reading, a tie spares the leader. Breaking the tie by [delayed heartbeats](lossy-hosts-connection-is-renewed-in-vain.md) did not change this seed, and was undone |
| 61104659 | The job waits for a client | Four of five disks are lost, and with them every record of a closing. The fifth node had left before it. By the log, the job is right to wait, and the simulated user sends nothing again since no batch is lost |
| 73002096 | A serving job has written its results, and a node fails with "stopped by a client" | Its two nodes are cut apart before they have confirmed the results, and the job pauses. A stop then arrives, as in 13025370. No fix was tried |
| 9138, with HiFi reads beside pairs | About one run in three ends with "only programs block" | The simulator is wrong. A small plain pair of files is read whole, and `deliver_all_but_last` in `reads/src/workers.rs` starts real threads for that. By a backtrace, one of them waits in `BatchWriter::replicate`. `draw_threads` expected such threads only of compressed files. Mended: the reader asks the scheduler how many it may start, and the simulator's allows one |
| 1 of `losses_among_unequal_hosts_change_no_byte`, in a build just before `35a58167` | The script waits in vain for a new team | Two of three hosts are lost after the first team has published. By its silence in the log, the last finds the result in its OUT and ends, which the script does not expect. It is unchanged, and passed in a later build |
| 73034916 | A sound host is left out | The leader's own link is lossy, and it takes another node for the one that keeps falling silent, as in 61034575. No fix was tried |
| 73010306 | The job waits for a client, and does not say that batches are lost | One disk is rolled back and another wiped, and the third node had been killed before the closing. So [no disk knows of it](full-disk-and-old-disk-lose-acknowledged-reads.md). It fails at `7bb1acde`, and passes now by timing |
| 75010142 | A node does not exit after the success | Six faults meet as the job publishes. The restarted leader then waits for a node that has not joined. It was not traced further |
| 75029760 | The job waits for a node that is lost for good | One of three nodes was down when another was lost. The job asks for `--gone`, and the simulated user gives none. It was not traced further |
| 75027882, 75046542 | The job stands still, and names no reason | Each has a sick disk among four or more faults. Neither was traced, nor is it known which change made them fail |
| 41031448 | The job succeeds, but a node is refused as left over | Seven of nine nodes lose their disks while the other two are paused, and [draw a new job](node-is-refused-by-a-job-that-was-drawn-anew.md) of the same files |
| 31004231 | The second of two serving hosts fails in doubt | That is the stated rule. By reading, the judge wrongly takes two teams in doubt to have met. It is unchanged |
| 31100029, 31100260, 31100280, 31100294 | A job with a lossy host takes 20 to 25 s, where 20 are allowed | It runs up no debt during the sampling, which fits [the known cause](lossy-host-that-moves-most-data-stays-long.md) |
| 92001780 | A client's stop is refused, with the word that other nodes may be going on | The two nodes of a serving job are cut apart, and both publish. One reaches its pause limit 0.1 s after the cut is mended, and the stop meets that one. The judge expects no such refusal. No fix was tried |
| 92006690 | A batch stays on two hosts, of which the judge counts only one | All five nodes lose power, one for good, and the others found two groups. The job pauses and asks for `--gone`. One holder seems to be starting or ending for 45 s, and no third copy is made. It was not traced further |
| 93000002, 93000022, with a sick host | A host that has recovered is not back within the 60 s that the script waits | It was left out three times for its thin link, the last just before it recovered. By reading, it then stays out for two minutes, since each stay doubles |
| 31100617, 31100859 | A lossy host is left out after 11 and 15 s, where 10 are allowed | One of its links is given a new connection first |
| 31100833, 31100821, 31100892 | A host that has recovered is not back within a minute | In the first, it had been left out three times, and its quarantine had grown. The others were not traced |

These pass now, which any change of timing can bring about. Each still fails on a build of the commit that recorded it, and its log was read there. No script shows their causes yet.

| Seed | Build | What the log shows |
|---|---|---|
| 12011829 | `4cac39f0` | A sound host runs up a debt for its network, from 9 s after another's lossy link was mended, and is left out. Why its links were slow was not found |
| 13023633 | `50273b9b` | Four of six nodes are lost just after the job has published. One survivor succeeds, and the other, which has an OUT of its own, is never told |
| 13025370, 43040156 | `50273b9b`, `773817d8` | A serving job loses its majority as it is being stopped. The paused job takes a stop as one without contigs, and a node exits with 1 |
| 43003273 | `773817d8` | A deaf node with an OUT of its own founds a group alone, gives up the others, and only then begins its pause limit, 42 s after the success. The judge allows 40 |
| 43049845 | `773817d8` | A client is told that the job has no such stream. It began while every disk was full, and all nodes were then killed, so it probably knew the stream of a job that no disk had saved |

## Fresh seeds

| Seeds | Runs | Failed before | After |
|---|---|---|---|
| 10,000 from 31000000 | Random faults, racks, pairs and faults among the pairs, 2,500 each | 2 | 3 |
| 300 from 31100600 | `a_sick_host_is_named_and_left_out_until_it_recovers` | 4 | 4 |
| 900 from 31100000 | Three other scenarios with a lossy or thin host | 6 | Not run |

So fresh seeds show no gain. The causes that were mended are too rare for sweeps of this size.
After the last fixes, 1 of the 5,500 from 41030000 failed: 41031448, which fails without them too. They were 2,500 with random faults, 1,500 with racks, 1,000 with pairs and 500 series of jobs.

At `c709326c`, 9 of the 50,000 from 43000000 failed, none with a wrong result. They were 26,000 with random faults, 10,000 with pairs, 7,000 with faults among the pairs, 2,000 with mate pairs, 3,000 evaluations and 2,000 series of jobs.
All nine are in the tables above.

On a draft of `d96e1bfa`, 22 of the 19,700 from 51000000 failed. Four are above. In 18 a batch stayed on one node. The two of those that were read had a single host, where the draft made no copies without a team.
With the fixes above, 2 of the 8,000 from 52000000 failed: 52001564, 52007292. In 52001564, with racks, a batch stays on one node though all nine are sound. That is open, and untraced.

At `a13c4aef`, 3 of the 50,000 from 61000000 failed, in the same mix as those from 43000000: 61031236, 61034575 and 61034611, all with pairs. Seeds 61102144 and 61104659 are from other kinds of run, from 61100000. So are the seven in which a batch was short of copies, and 61100380. In that one, three of eight nodes have moved, and the job asks for a `--gone` that the judge does not expect.

At `b1ce01fc`, 2 of the 600 runs with racks from 71000000 failed: 71000114 and 71000551. In both, several hosts are replaced, the job asks for `--gone`, and the simulated user does not give it. By reading, that is [the cost of a fix](spares-and-one-dead-host-split-a-stream-job.md), as in 61100380. `spares_for_two_of_five_hosts_resume_a_stream_job` scripts it.

At `7bb1acde`, 3 of 49,000 from 73000000 failed, none with a wrong result. All three are above. So are the 4 of 50,000 from 75000000 that failed at `20f6f470`, again with no wrong result.

Just before `e9ce7432`, which differs only in rules for HiFi, **2 of the 20,000 from 92000000 failed,** with no wrong result and no lost read. They were 10,000 with random faults, 4,000 with pairs, 3,000 with faults among the pairs,
and 1,000 each with mate pairs, of evaluations and of series of jobs. From 93000000, all 60 seeds with a connection that stalls for 10 s passed, and 38 of the 40 of `a_sick_host_is_named_and_left_out_until_it_recovers`.
All four failures are above. None was run on an earlier build, and none has a test that is expected to fail.

**Test.** `rare_seeds_are_expected_to_fail`, the scripts in `rare_causes.rs`, and the tests of the linked bugs. The mended seeds, but for 21000178, are among those that must pass.
Each expected failure that passes was at first only named at the end of a run. That failed no test, since any change of timing can bring it about.

**Races.** `expect_failure` now fails if its seed passes, unless the seed is among `RACES`. Eleven were put there at `4d8eec97`. Six more passed after the store and the stop were mended: 21000178, 27016491, 27048289, 31004231, 43003273 and 43049845.
Those six must now go on passing. So must 43044360, 52001564 and 61031236, which came to pass after `94d68b72` with no known fix. Their causes stay open.
A seed replays exactly on the commit that recorded it, and that builds in about three minutes with the project's own crates unoptimised. So no seed is ever too old to trace.

Seeds 51017370 and 61104659 have come to pass by changes of timing, and must go on passing. That shows nothing of their causes.

So have 31100029, 61034575, 73002096, 73034916, 75010142, 75027882 and 75046542, once jobs took fewer steps. They still fail at `a0476b4d`.

Seed 1 of `losses_among_unequal_hosts_change_no_byte` failed near `6607df66`, and passes at `57b78038` by a change of timing. By its log, the loss came so late that the survivor ended with the published result, while the script waited for a new team.
Seeds 27 of `links_that_the_job_itself_fills_cost_no_host`, 297 of the lossy hosts and 42001982 failed while `5a9ae913` changed the draws, and pass since its revert. They were not traced.
