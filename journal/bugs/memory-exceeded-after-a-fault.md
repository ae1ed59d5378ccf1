# At the least memory, a fault took nodes over `--memory`

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Survivors took 59 to 64M of 56M, where they take 45M without the fault (`known/memory-exceeded-after-a-fault`).

**Cause.** Sampling each node's threads and memory showed 25 to 34 threads while replicas were restored, and 5 otherwise. Each replica that
came was written by a thread of its own. Those stayed for ten idle seconds, each with what the allocator keeps for a thread, and so were still
there when the lost shards were counted.

**Fix.** A store has at most four writes under way, and an idle thread ends after 200 ms. With the first alone, a node on few cores still had 27
threads, since one that has finished is not at once idle.

**Test.** `many_replicas_that_come_at_once_do_not_each_get_a_thread`, which saw more writes at once without the fix. The early end of idle threads is only measured, by the reviewers' case: on four cores
the fullest node had 51M of 58M, twice, and on later code 53M of 56M, twice.

**Cost.** A disk that is slow to answer gets at most four replicas at a time.

**Independent check.** The bound on writes was checked only by reading, which found no fault. The wait for a turn counts against the time
limit of a write, so hung writes do not hang the others.

**A later check.** At the least memory, node 0 or two of five nodes were killed in the scatter, one of three with batches of 64K, and one in
cleaning. The fullest survivor had 48M of 56M, or 62M of 76M with two threads. The reviewers' case had 52M of 56M.
