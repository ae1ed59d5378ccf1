# The simulator's judge wanted a batch restored whose copies had both rotted

**Found by.** A sweep of fresh seeds. Seed 12002304 failed.

**How it showed.** Bits flipped on all disks while the job published, and hit both copies of a batch. All nodes were killed 60 ms later, and the next run succeeded with the published result. The judge found the batch on no node.

**Cause.** The judge demands that a team restore a rotten copy within 30 s. It did so even if no copy was left to restore it from.

**Fix.** If no node has a batch, the copies count that have rotted since the publishing team was formed. There must still be two of those.
After the check below, a fault must also be seen to have taken a batch's last copy, and the two must have rotted within 30 s of each other.

**Test.** `seeds_with_batches_that_are_lost_for_good_pass`.

**Independent check.** By reading, the old judge was wrong, since nothing can restore a batch whose copies rot together. The new one is a
little looser than it need be. It excuses a lost batch if bits flipped anywhere on two of its holders, without asking whether they hit that
batch or how far apart in time.

**A later check.** By reading, the two new conditions only narrow the excuse, so the judge is stricter than it was. Its note of a lost batch
holds for the whole run and not for that very batch, so a little slack is left.
