# The judges of the fault tests excused breaches of the promise to keep acknowledged reads

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A review of the judges. Seed 5014449 failed wrongly, and seeds 5000516 and 5101823 passed though the true
client was refused.

**Cause.** The simulator found a batch by its bytes alone, let a client fail for any reason and then send everything again, and
took a rotten copy for a sound one. Both it and the recorded harness allowed other reads once two nodes had been away, and their
forgers never closed a stream.

**Fix.** A copy counts only behind a sound header with its source and ordinal, and a rotten one only until a team has been
undisturbed for 30 s. A client may fail only if the job has failed, has a fault or lacks a node, and mostly does not send again
what was acknowledged. Other reads, and refusals of the true ones, are excused only once half of a team has had its disks harmed, and
two at least. The simulator's forger stops then, so nothing else is excused. The forgers also try to close the stream.

**Test.** `seeds_keep_every_promise` demands that forged closings have been refused.

**Cost.** None.

**Independent check.** By reading, each judge is stricter than before. The forger stops in fewer cases than those in which
other reads used to be excused, but in those it no longer tests that the true reads still finish the job. Forged closings are new, so
their limit of 40 s takes nothing away.
