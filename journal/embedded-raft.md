# Raft inside the nodes, with our own election timer

**Our own election timer and Raft's logs on disk are gone.** `openraft` is still used, in memory and with its own
timers: see [the simpler coordination](coordination.md).

**Problem.** Membership and the phase must outlive any node, on clusters whose users can install no service. The log is
tiny (dozens of commands), but founding and failover are on the critical path of a job that may last two seconds, on a
machine that is oversubscribed and whose disk is busy.

**Options.** These were weighed, not built: none is a matter of speed.

- etcd or ZooKeeper: a service that somebody has to run.
- A fixed coordinator: a single point of failure.
- The `raft` crate: does no I/O, which would suit the simulator, but its last release was in March 2023.
- `openraft` 0.10: maintained, with pre-vote, learners and joint consensus. Chosen. The `Council` trait lets the
  simulator use a model of the log instead.

**What we do not take from openraft: its election timer.** It is fixed at start-up, and an election takes two syncs in a
row, so no one setting suits both a 3 ms and a 6 s disk. `vigil.rs` starts the elections instead. It counts the ticks
that the process really gets, does not count while the node's own disk is busy, and adds each silence to its patience.
A leader that hears no quorum resigns. A hint that the leader has died is checked by one probe, and then lifts the lease.

**Measured** with five processes on loopback TLS and ext4, in a throwaway harness, on a machine busy with other work.
Time until a command is committed; least, median and most of seven runs:

| From | ms |
|---|---|
| Starting the processes, with empty disks | 14, 19, 23 |
| SIGKILL of the leader, with the hint | 10, 14, 30 |
| SIGSTOP of the leader | 1,326, 1,341, 1,403 |
| Restarting all five, with their disks | 113, 118, 123 |

With all five and 60 busy loops on one core, founding took 1.25 s, and 30 s passed in one term with 278 commits. In
simulated time, syncs of 6 s cause one election per leader lost and no more (`tests/faults`).

**What went wrong.**

- With 6 s syncs nothing was ever committed. I blamed pre-votes that queue behind a sync, and made a busy node refuse
  them. That race exists on paper and the refusal stays, but it was not the cause, and no test fails without it. The
  cause was that a candidate's alarm rang while the voters synced, so that it resigned at the moment it won.
- openraft saves a vote again when the candidate has won, and handles nothing meanwhile. That write promises nothing
  new, so we do not wait for it. If we do wait, the 6 s test fails.
- Failover took 118 ms with three voters and 299 ms with five (simulated), because the voter that got the hint waited
  for its turn to campaign before it told the others. It now tells them at once: 27 ms.
- A restart took 1,024 ms instead of 24 (simulated). A dead leader's last append had waited at a starting node, and
  then renewed the lease. Only requests for votes wait now.
