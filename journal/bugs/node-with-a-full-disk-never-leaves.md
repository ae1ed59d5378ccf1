# A node with a full disk did not leave at SIGTERM

**Found by.** An independent tester of the store, a model, who saw it once.

**How it showed.** A paused job took the node back and dropped it every 1.4 s. It had not left after 70 s.

**Cause.** The start of each of those teams counted as progress of its hand-over.

**Fix.** Only batches that have arrived count, or work that has gone on for 2 s.

**Test.** `hosts_with_full_disks_leave_in_time` fails in 7 of 32 seeds without the fix.

**Cost.** None.

**Later.** After a change of timing, seed 21 took 32 s for a limit of 25. The node had been dropped for its full disk, took that for a sign of a full link, and so offered its
batches for 30 s to a node whose disk was full too. A round of offers that is answered within a second now cuts that wait to 10 s.
