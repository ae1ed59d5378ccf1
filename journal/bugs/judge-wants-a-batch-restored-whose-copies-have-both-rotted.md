# The simulator's judge wanted a batch restored whose copies had both rotted

**Found by.** A sweep of fresh seeds. Seed 12002304 failed.

**How it showed.** Bits flipped on all disks while the job published, and hit both copies of a batch. All nodes were killed 60 ms later, and the next run succeeded with the published result. The judge found the batch on no node.

**Cause.** The judge demands that a team restore a rotten copy within 30 s. It did so even if no copy was left to restore it from.

**Fix.** If no node has a batch, the copies count that have rotted since the publishing team was formed. There must still be two of those.

**Test.** `seeds_with_batches_that_are_lost_for_good_pass`.
