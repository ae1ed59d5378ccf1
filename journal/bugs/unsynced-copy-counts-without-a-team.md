# A copy that nobody has synced counts, if there is no team

**Found by.** A sweep of 12,000 fresh seeds of the simulator that lose copies. Seed 61101062 kept an acknowledged batch on one of two sound nodes for 45 s.

**How it showed.** Two nodes got SIGTERM together. One had just been sent a copy, and ended before it synced. Both were started again, into a job that stayed paused.
Each listed the batch, so neither sent it. A loss of power on the one host, and of the other's disk, would have lost it.

**Cause.** A store lists all that it can read when it opens, and leaves the sync to the next epoch. Without a team there is none. The copier synced only nodes to which it had just sent something.
The same held for an heir: a leaving node took its unsynced copy for a hand-over. On Linux the kernel writes such files back within about 30 s, which limits the danger.

**Wrong guess.** Six more seeds failed with the same words, and were taken for one bug. They were [a fault of the judge](rare-seeds-of-the-simulator-still-fail.md).

**Options.**

| Where to sync | Verdict |
|---|---|
| Before each answer to "which of these do you hold?" | One place, but a member that is saving gigabytes would answer too late for a leaving node |
| When the store opens | A slow disk would delay the start, and a sender can also die before it asks for the sync |
| A node before it counts its own copy, and an heir while it verifies | Chosen. A sick disk holds up only its own node, or the 5 s that verifying has anyway |

**Test.** `survivors_without_a_team_sync_what_their_earlier_processes_wrote` and `an_heir_syncs_what_its_earlier_process_wrote`. Each fails on all of its four seeds without the fix, and so does seed 61101062.

**Cost.** One sync a round in a job without a team, which is idle.
