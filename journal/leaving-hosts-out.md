# When to leave a host out

**Problem.** At `8f81d83` each node [probed](coordination.md) its disk and a few partners once a second, and a host whose
probes took five times the median's was left out. That was tuned on 8 hosts. On more, the job's own traffic fills the links:
64 sound hosts had 7, 0 and 5 evictions in three runs, and 240 had 16, which took the job from 147 s to 278. The same rules
missed a host that stuttered, and evicted a node that spent 10 s on one shard.

## Options

| Option | Why not, or why |
|---|---|
| Longer limits for the probes | They would still measure something other than harm, and suit one size of cluster |
| Each heartbeat says whom its node is waiting for, and the leader follows that to its end | Built first (`bb507ec`). It evicts nobody on 64 or 240 sound hosts. But the reports are of different moments, so short delays were blamed on bystanders, and 3 of 9,000 seeds left out a sound host |
| Each step passes on the name of its latest member | Exact for barriers, but blind to back-pressure and to second copies, so it would come on top of the former. Not built |
| **Each node adds up how its last two seconds were spent** | Chosen (`ac54d3e`). Totals need no common moment, and nothing has to be followed |

## The rule

- **Measuring.** A node reports for what part of the time it was stopped, running or writing, and for what part frames and second
  copies were on their way over each link. Frames carry the time of their writing for that, which adds 8 bytes to each.
- **Blame.** A host is blamed for what it has of these beyond twice the usual, while the others wait. A link counts against the
  end whose other links have been the slower. Pings supply that evidence where a step leaves links idle.
- **Excuses.** Back-pressure always collects at the slowest host, even if the next is hardly faster. So nothing counts while that
  host computes, or moves data at half of the speed of which a usual member is capable. Nor does it count for the publisher, or for the reader of a source whose own disk is not slow.
  While the team waits longer for a host that is excused, no other is blamed.
- **Debt.** A host's debt grows while the team loses more than a third of its time to it. Answers to heartbeats carry the greatest
  debt, so that a lossy leader does not take its own with it when it loses an election.
- **Cost.** An epoch is taken to cost three quarters of the least link time-out, which grows with the team, plus an eighth of the time that the job has
  worked. That is 3.5 to 4 s on 8 hosts, where 1.5 s was measured. A host goes when its debt exceeds that, and stays out for ten times as long unless its reads are needed.
- **Doubt.** The greater a host's debt, the less its busy links are excused.
- **One link.** A debt from a single link may grow twice as high, and its ends then first get a new connection.
- **Silence.** A silent member is given up after 2.5 s (4.4 s at 240 hosts) only if at least two others have not heard it on their own
  links, or one of its links to other hosts than the leader's has been given up. Otherwise it gets four times as long, since the fault may be with the leader's link.

The root of a reduction takes turns. With a fixed root, a fault of its link looks exactly like a network that is bad for all.

## Files that would be read again

[On 64 hosts](hifi-and-hi-c-on-64-hosts.md#again-with-the-rules-for-arrays-and-flanks), a host with a slow disk was left out during ingest for a wait of 4.8 s, and that cost 55. The cost of an epoch counted no work of ingest,
since saved batches stay. But a compressed file that one member reads must be inflated again from its start.

Each member now [reports](../crates/cluster/src/job/ingest/unfinished.rs) how long it would take to get as far again in its unfinished files, and the longest such time is added to the cost.
That is the time since the file was begun, without the time spent on saving its batches, and at most the processor time used. So a slow disk or a process that keeps stopping does not raise its own price.

| Not taken | Why not |
|---|---|
| A host stays while it alone has a file to read | A disk that crawls from the start would hold the job up without bound, where a supplier saves nothing on its own disk. And one of the two files in that run was another host's |
| The cost is all the time that ingest has taken | A host that is sick from the start could never run up that debt. Plain files and streams repeat nothing |

A test of the coordinator shows the rule: with 30 s of such reading, a host whose disk holds everybody up is still in the team after 25 s, and has gone by 45. Without any, it has gone by 10.
The simulator's reading takes no time, so it does not meet this rule. It has not run on real hosts.

## On 8 hosts

`40e89f8` on virtual machines of 4 cores, each with 0.33 Gbases of `plant` as gzip pairs. Seconds run from the last start to the
publisher's exit. All runs on the same reads gave the same checksum. The host with the slow disk had no reads, and those three runs were compared only with each other.

| Fault | Three runs | Bar |
|---|---|---|
| None | 5.7, 5.3, 5.7; no debt of 1 s | no eviction |
| 1 Gbit/s and 0.1% loss for all | 9.8, 9.7, 9.8; no debt of 1 s | no eviction |
| One host is stopped for 2 s in every 2.3 | 14.7, 14.7, 14.7; left out | 21.1 |
| One host loses 20% of its packets, and has a lane | 23.2, 19.0, 22.1; named in all, left out in the first two | 21.1, plus its lane, whose ingest took 2 to 5 s longer |
| One disk does 20 operations a second | 17.5, 19.7, 16.5; left out while publishing | 21.1 |
| *Three jobs side by side:* none | 12.2, 12.8, 12.7 | |
| The only host with a file fills its state disk | 17.0, 17.1, 16.8; three faults each | a few epochs |
| One host is cut off | 14.7, 14.7, 14.5 | 35 |
| That host exits, after it can ask again | 12.9, 13.7, 13.7 | 15 |
| Four and four, for 15 s | 27.5, 28.4, 28.3; only the far side is lost | nobody else |
| One broken link | 17.7, 17.6, 17.8; one end is left out | |

The probes still found a lossy host sooner: they took 13 s. A job this short is mostly over before the host has cost an epoch.
A state disk that is full before the start is refused by its node, and the job then waits for that node.

## On 64 and 128 hosts

`a4e3b68`, with 1.67 Gbases on each host. The runs are `totals-*` in `bench/results/`. The lossy host and the one with the slow disk had no reads, and
those two runs gave one checksum. So did all the others on 64 hosts.

| Fault | Seconds | Bar |
|---|---|---|
| None | 37.2, 37.9, 37.9, 36.7, 36.8, 38.2; no eviction, and no debt of 1 s in the three runs that logged debts | no eviction |
| None, at `8f81d83`, in turn with those | 64.1, 69.1, 102.8, with 5, 8 and 11 faults | |
| None, on 128 hosts | 37.1, 37.0, 37.0; no debt of 1 s | |
| 1 Gbit/s and 0.1% loss for all | 52.7, 65.4, 52.1; no eviction | no eviction |
| One host loses 20% of its packets, once | 66.3; named, and not left out | 85 |
| One disk does 20 operations a second, once | 60.4; named, and left out while publishing | 85 |
| One host is destroyed while spelling, once, on other hosts | 38.8 against 32.2; named | 74 |

The slow run at 1 Gbit/s spent 23 s in the scatter instead of 9. We do not know why.

## A lossy host once the job was quicker

At `439e934` the job took 27 s on 64 hosts, which makes the bar 64. With a lossy host it took 82, and that host was never left out. Its log showed three faults.

- One of its links had timed out, which doubled the time-out, and with it the supposed cost of an epoch. The cost now follows the least time-out.
- A usual host's 63 links added up to a busy time of nearly 3, so one link that crawled all the time was within twice the usual. A host's busiest link
  is now also compared with the usual busiest.
- Sound hosts were charged, in each new epoch, for all their earlier calls.

In 65 network namespaces of one busy machine, with 1 Gbase, the job then took 11.2 s, and 29.2 and 20.2 s with a host that lost 20% of its packets. That host was
left out both times. But so it was by `4640ed9`, after which the job took 24.3 s, so these runs do not show the gain.

## All rows again, at `d6e08db`

On 64 hosts with 1.67 Gbases each. The runs are `paced-064-*` in `bench/results/`, and all gave one checksum. Seconds run from the last start to the
publisher's exit. The lossy host and the one with the slow disk were a 65th, which had no reads.

| Fault | Seconds | Bar |
|---|---|---|
| None | 25.0, 26.4, 27.3, 29.3, 27.3, 29.5, and seven more runs; no eviction, and no debt of 2 s | no eviction |
| None, at `8f81d83`, in turn with the first three | 45.4, 69.1, 85.0, with 0, 2 and 2 faults | |
| 1 Gbit/s and 0.1% loss for all | 40.0, 42.1, 44.4; no eviction, and one debt of 2 s | no eviction |
| One host loses 20% of its packets, once | 50.3; named and left out | 64.6 |
| One disk does 20 operations a second, once | 56.9; named, and left out while publishing. That host began 16 s after the others | 64.6 |
| One host is frozen for good, at four moments | 34.8, 37.9, 40.2, 41.4; named | 64.6 |

The same hosts then ran eight jobs side by side, each on 8 hosts with 0.67 Gbases apiece and with one kind of fault. Without it they took 7.5 to 11.2 s, and each
bar follows from the median of that job's own hosts. Every run gave the checksum of the undisturbed ones.

| Fault | Three runs | Bar |
|---|---|---|
| One host is stopped for 2 s in every 2.3 | 19.2, 19.3, 19.1; left out | 26.6 |
| One host loses 20% of its packets, and has a lane | 25.7, 29.1, 30.0; named in all, left out in the last two | 26.6, plus the 4 to 7 s that ingest took with its lane |
| One disk does 20 operations a second | 24.9, 26.1, 25.1; left out while publishing | 26.2 |
| One host is frozen for good while cleaning | 16.2, 15.5, 15.2 | 30.4 |
| The only host with a file fills its state disk | 14.4, 14.0, 13.0; three faults each | a few epochs |
| Four and four, for 15 s | 24.3, 26.9, 28.8; only the far side is lost | nobody else |
| One broken link | 19.1, 19.2, 17.2; one end is left out | 30.4 |
| A host that was cut off exits, after it can ask again | 13.6, 13.5, 13.8 | 15 |

**The slow disk and the lossy host meet their bars on 8 hosts with nothing to spare.** Each is left out near the end of the job, when that gains little.

The rule was then [mended for some seeds](#seeds-that-failed), and ran again at `ea6f68c`, once or twice for each row (`tidied-064*`). On 64 hosts the job took 26.4 s, and 37.8 at 1 Gbit/s, with no
eviction. With the lossy host it took 60.6 against a bar of 62.8; that host was named, and not left out. On 8 hosts the stutterer cost 19.0 and 21.2 s, the lossy host 24.0 and the slow disk 24.0, and the other rows came out as above.
[Six jobs on 240 hosts](full-job.md) left out no sound host either.

## Tests that had been eased, and are put back

While the first design was built, these tests were changed after they had failed. That is against the project's rules.

| Test | How it was eased | Now |
|---|---|---|
| `a_host_with_a_thin_link_is_named_and_left_out` | A link 8 times as thin | As at `8f81d83`, but under load |
| `a_sick_host_is_named_and_left_out_until_it_recovers` | A link 40 times as thin, messages made quicker, and the load ended early | The slow disk, the loss, the 10 s and the load are as first written. With small batches this load cannot fill 20 Mbit/s, so leaving that host out would gain nothing. **That case is replaced** by `a_sick_host_costs_at_most_twice_the_time_and_ten_seconds`, which has all three faults of `8f81d83`. The thinner link stays as a further case |
| `a_host_that_falls_sick_during_the_assembly_is_left_out_once` | A load to warm up, one more epoch allowed, and no relaying on 4 hosts | As first written (`1ce7cc6`) |
| `links_that_the_job_itself_fills_cost_no_host` | Links 4 times as fast, and no relaying on 3 or 4 hosts | As first written. It has its 60 s, plus 1.25 times what the fullest link needs for its bytes (`cbeb7f8`). In 99 seeds those needed 1 to 403 s, and the job took 1 to 89 s more |
| `no_node_is_blamed_for_its_partners_beyond_a_partition` | The load ended after 12 s | As first written |
| All scenarios with large batches | Batches of 30 KB only, in place of 30, 70 or 200 | As first written |
| No sound host is left out, in every random seed | Any node called restarted was exempt, and so were the whole host of one that had exited, and all hosts in any cut | The first exemption is gone. A process that has exited is exempt until it is at work in a team again, but not its host. Of a cut only the ends of broken links are, and the far side of a partition only if its victims can carry on alone |

The coordinator's unit tests now play totals in place of awaited nodes, with the same outcomes.
The exchange's test that waiting leads to the late member went with that mechanism.

## Wrong guesses in the second design

- **The best speed seen is not what a host can do.** A sick host holds all others to its own speed from the start, and so excused itself.
  The speed of the others' links while they are busy tells more. Its greatest value ever is too high, though, and left out sound hosts in 4 of 60 congested seeds.
- **The sum of a host's busy links** blames the head of a row for its lossy member, since the head has more links. Squares do not.
- **Sound heads of rows were left out** in a phase of many small steps, since they have far more frames than others (seed 743 with mate pairs).
  A host is now allowed the usual time for each of its frames. Teams of over 100 nodes have such heads, and 128 hosts then had no eviction.
- **Half a core excused a lossy host** on real machines, where every host used that much. It now takes a whole one.
- **A slow node got no help** if it was late for a pass over the reads, since it refused the requests for its batches (seed 9920037). It now answers once it has begun.
- **A node that slept through a crash gave up,** although others had seen the crash (seed 9911062). They now tell it.
- **Batches that only two suppliers held** counted as safe, so the two were left out and taken back for ever (seed 320372).
- **A client sent a batch again after 4 s,** which choked a link that was only slow. It now waits up to four times as long for a primary that is still there.

## The first design on 64 hosts

Virtual machines of 4 cores, whose processors differ and whose network is tunnelled through their own cores. Each has 1.67 Gbases
of `plant` as gzip pairs. Seconds run from the last start to the median exit. The runs are `sound-064-*` and `sick-064-*` in
`bench/results/`. The second column has other speed-ups too, and CUBIC with a shorter retransmission time-out. All runs of one
build on the same reads gave the same checksum. A lossy host, or one with a slow disk, had no reads of its own.

| Fault | First version, `4d9e847` | `65846e1` | Bar for the latter |
|---|---|---|---|
| None | 51.8, 52.7; no eviction | 34.1, 37.6, 36.3, 33.7, 32.2, 30.8; no eviction | no eviction |
| 1 Gbit/s and 0.1% loss for all | 155; **one eviction** | 57.1, 58.3, 60.1; no eviction | no eviction |
| One host loses 20% of its packets | 97.5; left out | 72.7; **neither named nor left out** | 78 |
| One disk does 20 operations a second | | 38.6; neither named nor left out | 78 |
| One host is stopped in counting, or cut off in anchoring | 54.2; given up after 4.6 s | 39.3; given up after 2.7 s | 78 |

In the nine runs without a fault, no debt reached 1 s, where an epoch costs 5 s at least. The longest gap between heartbeats was 1.6 s.
One run of 1,000 nodes on a machine with a load of 90 had no fault and no debt of 1 s. [Two runs on 240 hosts](sixteen-gigabases.md) had no eviction.

`973f59a` takes 39.3 s on another 64 hosts, which makes the bar 88.6. With the lossy host it took 77.8, and with the slow disk 77.5, of which 34 went
by before that node had joined. Each was named in the log, and neither was left out (`sick-064-lossy-b`, `sick-064-disk-b`).

## The probes against the first design, on 8 hosts

The same machines, with 0.33 Gbases each. Four jobs of each build ran side by side under the same schedule.

| Fault | `8f81d83` | `65846e1` | Bar |
|---|---|---|---|
| None | 6.2, 6.1, 7.6, 7.4 | 5.8, 7.0, 5.7, 5.8 | |
| One host is stopped for 2 s in every 2.3 | 38.7, 32.0, 38.8, over 40 | 16.1, 15.1, 13.9, 15.4 | 21.4 |
| The only host with a file fills its state disk | unfinished after 25 | 9.6, 10.4, 9.6, 11.0, after three faults | a few epochs |
| One host loses 20% of its packets, and has a lane | **13.3, 12.9, 12.5, 13.6** | 24.0, 24.4, 21.1, 22.0; never left out | 21.6, 24.0, 21.4, 21.6, plus its lane |
| One disk does 20 operations a second | 13.7, 11.5, 11.7, 13.5 | 12.9, 13.5, 19.6, 21.5; never left out | 21.4 |
| One broken link | 13.3, 12.4, 13.1, 12.4 | 12.6, 13.6, 12.4, 13.2 | |
| One host is cut off for good | 11.2, 10.3, 11.7, 10.4 | 11.5, 10.5, 9.5, 10.0 | 21.4 |
| That host exits, after it can ask again | not within 22 s | after 10 to 11 s | 15 |
| Four and four, for 15 s | only the far side is lost | only the far side is lost | nobody else |

**The probes were better for a lossy host.** With retransmissions after 20 ms, such a host delays each barrier for less than the
time between two heartbeats. The reports that the leader follows are then from different steps, and the blame is scattered.
Since these runs, a host is also named
when the time lost to it stands out, whether or not it is left out.

The slowest run with a slow disk spent 10 s before that node had joined. It then cost 2 to 3 s, all in publishing, which is
less than an epoch. The old code did not blame a node for its partners in this partition either.

On hosts of 2 cores, `c578a45` tolerated half of the time and took 24 to 29 s with the stutterer and 32 to 43 s with the lossy
host, against 12 s undisturbed. That is why a third is tolerated now.

## What went wrong in the first design

- **A sound host was evicted at 1 Gbit/s.** One connection crawled at 0.5 MB/s for 12 s while all else was idle, and its two ends ran
  up the same debt. Sockets in such runs show BBR pacing at a small fixed rate, as it does when it suspects a policer. Two hosts that
  have cost the same time now get a new connection first.
- **A new leader took the sick one back at once,** since only the old leader knew of the quarantine. It is now in Raft.
- **Bystanders were blamed** in a circle of three that waited for each other. Only the links of the earliest step count now.
- **A stream hid its waiting.** A batch that is lost between the client and its primary is seen by no node, so the client now reports too.
- **Speeds over a quarter of a second** were two or three times what the link carries, as buffers emptied. They are averaged over one.
- **The simulator's first congesting links** fixed a frame's arrival when it was sent, so a connection crawled on a link that had
  fallen idle, and sound hosts were evicted. Ports now share their rate anew in every turn.

## The size of the coordinator

| Without tests, comments or blank lines | `8f81d83` | `bb507ec` | `4640ed9` | Now |
|---|---|---|---|---|
| Lines of the coordinator with its measuring, also that in the exchange | 1,301 | 1,719 | 1,958 | **about 1,845** |
| Lines of its folder alone | 1,215 | | 1,793 | 1,691 |
| Lines of all of `control` | 2,674 | | 3,413 | 3,334 |
| Fields of `Coordinator`, and files that change them | 25, 9 | 11, 1 | 11, 1 | 10, 1 |
| Time constants | 12 | 8 | 9 | 8 |

The aim was fewer lines than at `8f81d83`, and it is missed. These simplifications took out 180 lines, and the mending below put some back.
The folder had 1,664 lines at `d6e08db`. Of those that it has gained since, 17 are for seeds from 700402 on.

- All links in question are checked as one round, whose result counts once their ends have been heard again. That replaced the lists of
  probes and checks under way, and the separate rechecking (`3c4f1b6`).
- One part has all limits on time without progress, and the function that forms a team says why there is none (`6d2c950`).

| Considered, and not built | Why not |
|---|---|
| Nodes check their own links, and report whom they cannot reach | It moves the code to the follower, and a stale report would keep a restarted node out |
| Silence is a debt like any other | The cost of an epoch grows with the job, so a dead host would be waited for ever longer |
| Debts replace the deadline | They take one host at a time, and each doubles the cost. Many hosts that hang on one file server would fail the job |
| A standstill is trouble like a pause, with no failure of its own | A retry that works for a while before it hangs again would go on for ever |
| No excuse for a partner that serves many | It saves 5 lines, but [sound hosts run up more debt](#how-soon-a-lossy-host-can-be-left-out) |
| No new connection for a single slow link | The wait before it is also what tells the link's ends apart |

About 600 of the lines say which job a group runs, which processes belong to it and what they are told. No rule on waiting can replace those.

## Seeds that failed

None gave a wrong result. At `461a9d3`, 7 of 23,000 fresh random runs failed. Of 103,000 more, from seed 500000 and run while the code was changing, 10 failed, one of them among the last 44,000.
At `3330f39`, 4 of the 50,000 from seed 760000 failed, and so they did at `d6e08db`. With three of those mended, 1 of the 20,000 from seed 810000 failed,
which is mended too. At `e912bd9`, on which the final measurements were made, **1 of the 50,000 from seed 840000 failed,** which is 848079 below. They were 28,000 with single
reads, 10,000 with pairs, 7,500 aimed at pairs, 2,500 with mate pairs and 2,000 evaluations. Of the others, 47,132 published and 2,867 failed loudly after too great a loss.
With that seed mended, **5 of the next 50,000 failed, and all five fail at `e912bd9` too.** So about 6 in 100,000 fail, and no 50,000 in a row have passed yet.
A run takes 0.18 s of processor time. Each seed that has been mended is a regression seed.

| Seed | Cause | Now |
|---|---|---|
| 351093, pairs | [Two jobs were drawn at the start](one-assembly-for-each-job.md#two-groups-at-the-start) | See there |
| 351929, pairs, and 353562 | The leader asked for the check of a link over its usual connection, which an earlier fault had left silent, and took its own links for broken | A late answer is also asked for over a new connection |
| 361158 | A node that had given up was elected as it lingered, stayed for those on standby, and found itself silent | A leader stays for them only if the job has an outcome |
| 350496, pairs | One link is reset twice in a team of three, and nothing tells its ends apart | A link that passes its checks is believed broken only the third time. That can still be the wrong end |
| 352077, pairs | The second of two hosts has a slow disk, and was never left out | It is, unless the job has a stream |
| 556316, aimed at pairs | A sick member could not be spared, though a sound node was on standby | That node counts |
| 542907, mate pairs | A node with a slow disk was excused as the reader of a source | Not if its disk takes four times as long as the others'. Without that comparison, 21 of 120 seeds in which all disks are slow lost a node |
| 544610 | Both partners of a sound host had slow disks, so its links were the busiest | A link is excused while its other end waits for its disk |
| 531564, aimed at pairs | The debt of a lossy host was forgotten with its new connection | Half of it is kept |
| 531872 and 532298, aimed at pairs | A new group called a node restarted that had not yet begun. A leader that was paused took the gathering to be over | Neither does. The leader's clock stands still while it is stopped |
| 553795 and 555703, pairs | My own first rule on lost links let a leader that had been cut off give up the other end | Links to the leader's host do not count |
| 61, congested | Pings queued at sound hosts while all waited for the root of a reduction | Nobody is blamed while the team waits longer for one that is excused |
| 1087, congested | A client took a primary whose news of the leader was late for lost, and sent its batches again | It asks any node for the epoch |
| 700402 | One link was all that was slow. The sound end had other links, which were a little busy because they worked, so it came out the worse | In a near tie, the end that moves less data is blamed |
| 9085, slow disks | Reading a batch took two calls of up to 6 s each, and the deadline is 10 s | It takes one. None of 600 seeds fails, where 1 of 200 did |
| 3453, 3517 and 4064, congested | A batch was counted when its last byte had come. That gave a host a best speed of 2.5 times what its link carries, which it then fell short of | Bytes are counted as they arrive |
| 1049, a sick host under load | A partner with many to serve excused all of a lossy host's links | It excuses only its own |
| 761266 | The pause limit ran out just as the second broken link showed which end was at fault | Finding a node that is cut off starts the limit afresh, once for each node |
| 762677 | Two deaf nodes recovered just after their links to the leader had failed a check, so the leader was left out | If an end has been silent during a check, it is repeated |
| 792710, pairs | With a slow disk left out, two hosts remained, and nothing could show which of them was lossy | Two hosts with a slow link take a third back, once its quarantine is over |
| 821533 | After the leader had been mute, a sound node's heartbeats were late. It had lost its link to a dead node, and so was given up at the first time-out | A link to a member that is lost does not count |
| 848079 | The network split 40 ms after the start, and [each side drew a job](one-assembly-for-each-job.md#two-groups-at-the-start), which only a job with streams was kept from. When they met, the six nodes of one side were refused as left over from an earlier job | Every job needs most nodes to be drawn. This came after the final measurements. With it, 64 hosts took 26.1 and 27.4 s, and 38.4 with a host frozen late in cleaning |
| 895613 and 908342 | Two of three nodes came back with empty disks while the third was cut off, and began a new job. The third was then refused as left over | **They still fail.** Such a split is [not promised against](../tests/promises.md#what-is-not-promised), so the simulator seems to demand too much |
| 936968, mate pairs | A host with a thin link held up ingest for 56 s and ran up no debt in that time, probably because it was excused as the reader of a source | **It still fails.** Without the limit of 60 s, the right result comes after 68 s |
| 937213, mate pairs | One of two hosts has a slow disk, and the job has a stream of 228 batches, so that host must stay | **It still fails.** Without the limit, the right result comes after 131 s. The guide says that such a host stays, so the simulator seems to demand too much |
| 939140, an evaluation | Seven of twelve hosts had a slow network, and a sound one was blamed for its links to them, and left out | **It still fails** |
| 330900, 351929 and 553706 | See below | **The test is replaced** |
| 799484, pairs | See below | **The test is replaced** |

A node that was away while most voters were killed cannot tell that from the end of the job, after which it must exit within 15 s. The
simulator kills for up to 15 s, and failed any node that gave up, so it demanded two answers to the same observations. It now lets such a node
exit only if most voters have really just been down, one of them for 12 s (`6cd241f`, `e0aa9ed`). The node is started again, and the job must finish.

In seed 799484, two of five nodes had been left out. Two of the other three were then lost for good, and the third was restarted, so most voters and most of
the team were gone. The guide says that a job then waits for the lost nodes, since the others cannot know what that team has done. The simulator counted the lost only
among the voters and among all nodes, and demanded a result within 60 s. Somebody who had written neither the coordinator nor that rule found the rule wrong.
If those 60 s run out, most voters have died together, and most of the last team is lost for good, the simulator now starts the lost nodes with empty folders.
The job must publish within another 60 s, and every other check still holds. No run that passed before takes this path.

### How soon a lossy host can be left out

Two scenarios miss their time limits in one or two seeds of a hundred. Every way that we found to be quicker also blames sound hosts more.
The seeds are those from 1000 for the two scenarios, and from 3000 for `links_that_the_job_itself_fills_cost_no_host`. They are the ones that we studied, so they flatter the changes.

| Rule | Under load, over 10 s, of 600 | In the assembly, over 20 s, of 400 | Congested, of 1,200: a debt of a fifth of the cost | Of those, a sound host left out |
|---|---|---|---|---|
| Before | 12 | 8 | 65 | 5 |
| **Bytes are counted as they arrive, and a busy partner excuses only its own link** | 8 | 8 | 37 | 1 |
| Instead, it excuses all links, if its own have been a third as slow | 9 | 6 | 45 | 1 |
| Instead, it excuses none | 7 | 3 | 84 | 1 |

On 500 fresh seeds under load there was no gain in number: 4 missed before and after, the worst with 21 s before and 15 s after.
We also took a usual host's links to be busy side by side, which raises the speed of which it seems capable. With the last rule, no assembly of 300
was then late, and 400 congested seeds showed no harm. But those have 16 hosts at most. By our reckoning it would overrate 64 hosts more than twofold, which is all
the margin that a sound one has, so it was not kept.

## What remains

- A lossy host that still moves data at half of the usual speed cannot be told from one whose link is merely full. On fresh seeds at `3330f39`,
  `a_host_that_falls_sick_during_the_assembly_is_left_out_once` misses its 20 s in 6 of 400, taking up to 32 s, and
  `a_sick_host_is_named_and_left_out_until_it_recovers` its 10 s in 4 of 500, taking up to 15 s. In the latter, a leader with a thin link first costs
  an election, or all waiting is on one link, which first gets a new connection.
  Doubting excuses from a debt of half of the cost, in place of two thirds, did a little better, but helped to leave out a sound host (seed 9031).
- On 16 hosts with links of 30 KB/s, a sound one is left out in about 1 of 1,000 congested seeds. Its 15 pings wait behind the same batch, and their delays are added up.
  Seeds 3785 and 4192 of that scenario lose no host, but miss its time limit while they sample the reads, as they did at `d6e08db`.
- If the same slow link is all that the team waits for, even after a new connection, and its ends move as much data, either may be left out.
- The time-out for silence cannot be shorter. In one run on 240 sound hosts, over 30 gaps between heartbeats were of 1.5 s or more, and the longest was 4.2 s
  against the time-out of 4.4. Those hosts were flooded with frames, and ran up debts of 2 s as if they were stopped, which moving data now excuses.
- A program that spins for ever counts as computing. It is named each time that half of the pause limit has passed, but neither left out nor timed out.
- The cost of an epoch is a guess from the time worked. It does not know which checkpoint is the latest, or that the job is about to end.
- A node with a slow disk once took 34 s to join on 64 hosts. With a warm page cache it takes 2 s, so that was probably the reading of its own program and folders.
- Heartbeats share the network's queues with the job's data. At 240 hosts, 24 nodes once found no leader for 10 s. That cost no epoch, and is not mended.

## Late and wrong choices again

[Several causes](bugs/sick-host-is-left-out-late.md) were mended together, and the section above is of the time before that. To compare rules, the
reports of whole simulated jobs were recorded with evictions turned off, and then replayed. The table has 306 assemblies with a lossy host, 151 loads with
one, and 307 congested jobs. Times are to the eviction. They are the seeds that were studied, so they flatter the changes. None of this has run on separate hosts.

| Rule | Assembly: the five latest, in s | Load: the latest | Congested: the highest debt of a sound host, in costs of an epoch |
|---|---|---|---|
| Before | 19.9, 19.6, 19.0, 18.5, 18.4 | 10.0 | 0.68 |
| No debt is paid off while the team waits for the host | 19.9, 17.9, 17.9, 15.7, 15.5 | 9.7 | 0.68 |
| Also, links cost at most three times the busiest | 19.9, 17.9, 17.9, 16.0, 16.0 | 9.7 | 0.30 |
| **Also, speed is no excuse from a debt of a quarter of the cost** | 17.7, 14.4, 12.1, 11.2, 10.7, of 568 | 8.7 | 0.67 |

Each of these further rules was quicker, and left out a sound host in 1 to 7 of the congested jobs: no excuse for a partner that serves many; the upper quartile of the hosts'
speeds in place of the median; a speed reckoned from all of a host's bytes; and a host's own best speed counted half as much again.

The last row then left out a sound host in seed 1111 under load, which got all of a client's batches. So a host that moves four times as much as the others is never doubted.
