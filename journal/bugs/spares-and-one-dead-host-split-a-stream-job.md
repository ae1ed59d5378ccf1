# Spares and one dead host split a job with a stream

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** Three of five hosts were cut off, and went on. One of those crashed, and came back blank on the other side, where the other two got spares with new names. Both sides published, with different reads.

**Cause.** A restarted process counts towards a majority if every node is heard, since there is then no other side. A spare whose predecessor may live on did not count itself, but its node passed for heard. So the blank node counted, and made three of five.

**Fix.** While spares for several hosts are unconfirmed, only witnesses count. A stop and a team now ask the same function whether any process may be elsewhere.

| Other option | Why not |
|---|---|
| Still count a restarted process that has its own folder | The folder may be old, and the same split then takes one more fault |

**Test.** `an_empty_disk_makes_no_majority_beside_spares_for_hosts_that_may_go_on`.

**Cost.** A job with an open stream, or one of `--peers` with `--serve`, needs `--gone` if most of it was killed and two of its hosts are then replaced by others. That used to take half of them.

## The word is asked for though all nodes answer (open)

Seeds 71000114 and 71000551 of the simulator fail by that cost. Spares stand for several hosts, and the rest have been restarted or have yet to begin their work. The simulated user gives no `--gone`.

| History | What the nodes that answer have |
|---|---|
| Five hosts crash. Three are restarted, and two get spares | Three folders with a team of five, and two blank ones |
| Three crash in turn, and the team shrinks to the other two. Those are cut off and get spares, and the three come back with old folders | The same |

The first could go on, and the second would split. To trust the three folders would mend the seeds, and would let a partition and old disks lose acknowledged reads. So the job keeps asking.

**Test.** `spares_for_two_of_five_hosts_resume_a_stream_job` is expected to fail.
