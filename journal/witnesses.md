# What a name stands for while its holders are away

**Witnesses are gone.** [Versions of a batch](batch-versions.md) have replaced them.

**Problem.** A registrar learnt what a name stood for from the members that held the batch. With both holders away, it
took the name for a new one. [The audit](audit.md) met this, and the first fix covered closed streams only: it
acknowledged no unknown name while *any* node was away. Two more holes had been seen by reading. All three were
reproduced on real processes.

| Hole | What the old code did |
|---|---|
| Both holders of an open stream's batch are away | It acknowledged other reads under the name |
| A batch that is sent again keeps its old stamp | Reads that were never acknowledged displaced it after the loss of **one** node, and the job failed |
| An old disk undoes a closing | It acknowledged a batch beyond the stream's end |

**Options.** These were weighed, and only the last was built: what parts them is what they can prove.

1. Every digest in the ledger. Simple and tight, but the leader's work and its file would grow with the batches.
2. Ranges of ordinals reserved in the ledger. That tells which names are surely new, but after any one loss the rest of
   a range is in doubt, so it needs the next option as well.
3. Prove that the team includes a holder of everything, and otherwise acknowledge nothing. Any two nodes lost at once
   would then stop every stream, though the council survives that, and a lost batch could not be told from a forgery.
4. The same proof, about a third copy of the digest alone. Chosen.

**How it works.** Before a batch is acknowledged, a *pledge* of its name, digest and epoch is synced on three
*witnesses*: its holders and one more, on three hosts or as many as the team has. That is 64 bytes on each, and one
more call and sync, beside the other two. The latest pledge wins a roll call. A batch that is sent again is pledged
again, which closes the second hole. A pledge also says whether its batch is the stream's last, which closes the third.

The ledger gains one number, and one entry for each epoch of a job with streams: the epoch that is *trusted*. A new team
may succeed it unless the members lost from it are enough to be all the witnesses of some batch. It first replaces lost
witnesses, so losses one after another do not add up. A member that lacks its note of the trusted team counts as lost,
so an empty disk does not pass for a witness. If too many are lost, the job pauses and names them. Once none of them is
absent it goes on, since nothing more can be learnt.

So after two nodes are lost for good, the same reads restore their batches and other reads are refused. No node need be
started for that any more.

**Measured.** 1.6 GB piped into 4 nodes on a busy machine, five runs each in turn: ingest took 2.65 to 3.69 s before,
and 2.82 to 3.37 s after. The noise hides any cost.

The seven tests in `faults/forgeries.rs` all fail on the old code. The simulator now has a client that forges
acknowledged names all through a run; before, it tried only just after an acknowledgement. Its judge no longer excuses a
forgery because both copies are lost. Of seeds 0 to 4,999 the old code fails 4, and the new none, with 193,466 forgeries
refused. The checker passed 91 of 92 schedules. In the other, paused nodes got SIGHUP when the checker's shell exited.

**What went wrong.**

- Every member of a job with streams now writes at the start of an epoch, so a failing disk breaks the team at once.
  Each breakage lengthened the patience of links by half, and in seed 1304 a broken link then took 26 s to show, twice.
  Only a breakage that comes late enough to be a time-out lengthens it now.
- When every disk was wiped, the simulated forger could be first in the new job, and the true client, started again for
  ever, kept that job from failing. It now gives up when it is refused, which is a breach unless the council was lost.
- The test that loses node after node failed once in 24 runs. It took any acknowledgement to show that a loss had been
  made good, but the old team can still give one, so three nodes were lost at once and the job rightly paused. It now
  waits for a batch that the lost node registered.

**What it cannot do.** A disk that is damaged, or put back within one epoch, still has its note, and passes for a
witness. And if the council itself is rolled back, so is the trusted epoch: when no node that is up was in the teams
since, nothing shows that they ever were. [promises.md](../tests/promises.md) lists both.
