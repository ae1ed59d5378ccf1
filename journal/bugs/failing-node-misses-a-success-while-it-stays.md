# A node exited with 75 though its job had just put the contigs in its OUT

**Found by.** A developer, while checking [a change to the simulator's judge](judges-excuse-too-much.md).

**How it showed.** In seed 7020462, a node reached its pause limit, and stayed for 9 s to tell others. Meanwhile the other side of a partition published in the OUT that
they shared. The node then exited with a failure that asks for a retry, which could not work.

**Cause.** A failing node looked for a success once, before its stay.

**Fix.** It looks again after the stay, and then ends as it does after any success.

**Test.** `seeds_that_once_failed_a_node_of_a_job_that_succeeded_pass`, which fails without the fix. The judge's excuse for that seed is gone.

**Cost.** A node that fails after a pause looks into OUT once more.

**Independent check.** This was checked only by reading. The simulator's judge has lost an excuse and gained none, and seed 7072440 still
always runs.
