# A client did not get past a dead first host with many nodes

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `thresh status` failed after its 5 s, while the job ran on 150 of 200 nodes
(`scale/client-does-not-get-past-a-dead-first-host`).

**Cause.** After a silent node a client pinged the next 64 at once, but after one that refused the connection it tried
only the next, five in a second.

**Fix.** It does the same after any failure.

**Test.** `a_client_skips_a_whole_run_of_dead_nodes`. Without the fix `status` gave up at node 34.

**Cost.** None.

**Independent check.** The reviewers' case holds. The fix was read, and nothing was found.
