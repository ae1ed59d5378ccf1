# A node that had been replaced failed the job when it woke up

**Found by.** A tester of the core.

**How it showed.** A frozen host's name was pointed at a spare, which joined the team. When the old host thawed, the job went through
1,500 epochs in 30 s, and failed.

**Cause.** The leader took each heartbeat of another process for a restart, so the two pushed each other out for ever.

**Fix.** The leader now [knows which process has replaced which](replaced-node-that-lives-on-splits-the-job.md). It does not answer the
old one while the new one is there. The old one gives up at the pause limit, for want of a leader.

**Test.** `a_process_that_has_been_replaced_does_not_push_out_its_replacement`. Without the fix, the old process was taken in.

**Cost.** None.

**Independent check.** It held with node 0, 1 or 4 as the one that was replaced. It also held twice when the replacement froze in its turn,
the old process was taken back, and the replacement then woke up.
