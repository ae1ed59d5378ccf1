# A panic that recurred cost host after host

**Found by.** A run of 94 Gb on 240 hosts, and an independent tester of sizes, a model.

**How it showed.** The nodes with the last batches [panicked](many-lanes-of-hi-c-crash-node-after-node.md). The others took that for lost hosts, repeated the work, and met the same bug. The job would have ended with 75, which asks for a retry.

**Cause.** A panic ends its process at once, which is right if faulty memory has caused it. Nobody else learnt of it. Only the launcher of one machine counted panics, and only once the job had failed.

**Fix.** Before it ends, a process that has panicked tells the first eight members, for at most a second. A node that has heard of two says so in its heartbeats, and the leader ends the job. All exit with 101, and keep their state.
Telling only the leader would not do: the first node often both leads and has the work that one node does, so each leader would take the count with it.

**Test.** `a_panic_that_recurs_ends_the_job_with_101` and `one_panic_costs_only_its_node`.

**Cost.** Two hosts whose memory fails in one run end it too. The same command resumes it.
