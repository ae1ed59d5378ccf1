# One program, run again from the top in each epoch

## The problem

A job has seven phases, several rounds of k, streaming clients and a publisher, and any node may go at any point. The
first sketch keeps the partition map and the phase in Raft, and has the leader pass barriers. Written out, that
needs a recovery rule for each phase, and another for a fault during each recovery.

## The options

These were weighed on paper before any code existed; only the third was built.

1. **A scheduler with tasks and lineage,** as in Spark. Recovery is finest, but the leader then tracks batches or
   shards, which it must not at 160,000 batches and 1,000 nodes, and the algorithm disappears into a task graph.
2. **Phases in Raft, and a team that mends itself in place.** Every collective step must then cope with a member
   leaving halfway: who has had what, and who relays for whom.
3. **A team that never changes.** Any fault interrupts it. The survivors form a new one on new connections and run the
   same program from the top, and each step first asks what they already hold.

## Why the third

- Starting, recovering, a fault during recovery, resuming after a power cut and rerunning with another k are one path.
- The exchange has no retry, no acknowledgement and no epoch in its frames. A stale node has no connection to anyone.
- The program is plain blocking code: `job/mod.rs` is a page long.

It overturns three parts of the first sketch.

- **Raft holds no partition map and no phase.** Placement is a pure function of what the members say they hold, so the
  ledger has only the sources, the team, the faults and the outcome. Nothing that it could lose can change an answer.
- **Barriers do not pass through the leader.** The end marks of an exchange are the barrier: 2 ms at 8 hosts and 3 ms at 32.
- **There are no credits.** A receiver stops reading a link that has run ahead, and TCP holds the sender back. Second
  hops have a budget of their own, which is what rules out deadlock.

## What it costs

- New connections in each epoch, at 0.38 ms of CPU for each handshake.
- Link, join and clean start again. With a host of 32 destroyed at the start of counting, the job took 29.9 s, against
  27.6 to 29.6 s undisturbed: 3.6 s to notice the silence, during which the others went on counting, then 0.4 s for
  the roll call and second copies, 1.2 s to rescan, and 0.4 s to count what was lost.
- A scatter must survive being cut off, or a loss late in it would cost all of it. So each owner keeps a bit for each
  batch and ignores a parcel that it has had. That forbids combining hot k-mers across batches, which turned out not to
  matter ([hot-kmers.md](hot-kmers.md)).

## Smaller decisions that followed

- **Batches from files are synced in the background.** They can be read again, so only publishing waits for the sync.
  A client's batch is synced on both nodes before it is acknowledged.
- **A registrar for each batch name.** Refusing other content under an old name needs one place that knows the name.
  Asking the likely holders is not enough once they have changed, and asking everyone costs a message for each node and
  batch. The roll call at the start of each epoch gives every name one registrar that knows.
- **Ingest ends before scattering begins,** so that the sample spans all the input, sorted or not. On separate hosts
  this leaves the network idle while disks are read ([separate-hosts.md](separate-hosts.md)).

## A wrong guess

We expected the first run to fail somewhere in the data path, and fault handling to be the easy part once the design
was right. The first run gave the reference's bytes. The fault tests, the simulator and the checker then found bugs in
liveness and at the edges of the design, which their own entries list.
