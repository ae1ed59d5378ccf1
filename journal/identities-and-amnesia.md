# Who may vote after a restart

**This mechanism is gone.** A voter is now a process, and has no seat on disk: see
[the simpler coordination](coordination.md).

**Problem.** Raft assumes that a voter never forgets. Ours come back with their own disk, an old copy, an empty one or
another job's, and an old copy looks just like a current one. Suppose A and C commit a command while B is cut off, A
dies, and C returns empty. If C votes as C, then B is elected and the command is gone.

**Options.**

1. The identity is the rank. Simple, and loses the command above.
2. The identity is the process. Safe, but after a power cut no voter exists, so nothing can resume.
3. The identity is a *seat*, which is recorded on disk and lies dormant after a restart. The process asks the others.
   If a quorum runs, it waits to be recruited to a fresh seat, as a learner. It revives the old one only if no leader
   could be elected otherwise. Chosen. `verdict.rs` makes the decision, as a pure function.

**What follows from it.**

- "A quorum runs" is Raft's own election rule applied to the reported logs and memberships. Counting heads is wrong
  during a change of voters, when the running seats may be a majority of one set and still unable to elect.
- A dormant seat is kept until its successor's membership is committed. If the leader dies in between, the joint
  membership needs both, so a node can run two seats for a moment.
- Nodes that start together decide a few milliseconds apart, and the last would find a running quorum. So whoever sits
  down vouches for the incarnations that it saw waiting.
- Seeds with empty disks must not found a second job after the council has moved elsewhere. Asking all 1,000 nodes
  would put 1,000 handshakes on each seed before the job can start. Instead 32 spread ranks, the *bench*, are both
  recruited first and always asked.
- Of two nodes, one that returns empty takes its old seat with no log. Both are in every quorum, so the other has all
  that was committed, and refuses its vote to a shorter log. With three nodes the same rule is option 1.

**What it cannot do.** An old copy that is revived because no quorum runs may undo commands ([old-disks.md](old-disks.md)). A seed that starts over a
second late is a lost voter until it is recruited, a few syncs after the leader hears of it. The crate's documentation
lists the guarantees. A test that kills the leader as soon as the first team shows met that window in 11 runs of 150 under load,
and the survivors found no leader. So the first team now waits, for up to 5 s, until every voter has its seat.

**Evidence.** `crates/council/tests/faults` runs real councils in simulated time: crashes, one-way cuts, lost, late and
doubled messages, slow, failing, wiped and rolled-back disks. Every ledger ever shown must be a prefix of one history
that has every acknowledged command. 3,000 seeds pass. Two planted bugs, acknowledging before the sync and option 1,
are each caught both by a named test and within the first eight seeds.
