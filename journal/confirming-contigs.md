# When a job may report success

**Problem.** A job with `--stream` and `--serve` published on the host of rank 0. That host was destroyed, and then the
job was stopped. Every node exited with 0 and deleted its batches, so neither contigs nor reads were left. Four nodes on
one machine, each with an output folder of its own, show it on `1e8ecc8`.

**Cause.** "Published" was a flag that any member could remember for ever. It said what had once happened, and deleting
the reads needs to know what is true now.

**Options.**

1. Clear the flag when rank 0 is lost. That assembles again for nothing when OUT is shared. It also misses a host that
   has gone silent just before `thresh stop`, and contigs that somebody has removed.
2. Look at the contigs every second. That loads a file server, and still leaves a window at the stop.
3. Look in every epoch, and once more after the stop. Chosen.

**How it works.** Each member remembers the size and time of modification of the published files. The team asks whether
every file is seen by some member, and publishes again if not. `thresh stop` no longer ends a serving job: it sets a flag
in the job's state, and the team looks again and ends as any other job does. Only a member that sees the contigs reports
success, so a new leader cannot end the job on the word of survivors. A node that has lost its leader exits with 0 only
if it has seen the contigs itself.

**What is left.** A host can still be destroyed in the moment after the last look. Only `--parts`, or an OUT that is
shared, protects the contigs from then on.

**A mistake.** The first version sent rank 0's time of modification to the team. That is real time even in the simulator,
so seeds stopped replaying exactly. Each member now reads the receipt in its own OUT, and keeps the time to itself.
