# A counted shard whose spill was damaged was never counted again

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** One flipped bit failed a job of one or two nodes at its pause limit
(`disks/damaged-spill-is-never-counted-again`).

**Cause.** Counted shards outlive an epoch, and were dropped only if a lookup had found the damage. So each epoch met it
again.

**Fix.** After any error of its own, a node drops all that it keeps in the pool from epoch to epoch: the tables and the
memo of the pairs. That replaces the same rule for the memo alone.

**Test.** `a_counted_shard_whose_spill_is_damaged_is_counted_again`. Without the fix the job gave up after 30 s.

**Cost.** A node that has had an error of another kind, such as a damaged batch, also counts its shards again.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
