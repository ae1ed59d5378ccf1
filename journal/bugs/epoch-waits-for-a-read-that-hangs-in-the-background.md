# An epoch waited for a read that hung in the background

**Found by.** A sweep of the simulator, which hung on seed 43014881.

**How it showed.** The simulator runs a node's threads on one, so it deadlocked. A real node would have waited for the read.

**Cause.** `retry_unreadable` waited for a lock that `watch_gaps` held while it read.

**Fix.** That lock is gone. Both scan the gaps by themselves, and take the store's state only to list a record.

**Test.** `an_epoch_does_not_wait_for_a_read_that_hangs_in_the_background`. The seed passes too, which alone would prove nothing.

**Cost.** A gap may be read twice.
