# With 992 of 1,000 nodes silent, a client did not find the job in 20 s

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Item 48 of the reviewers' `known`.

**Cause.** It tried 64 nodes at a time, and each try took a whole time-out.

**Fix.** After each try that finds nobody, it asks twice as many, up to 512.

**Test.** `a_client_finds_the_last_few_of_a_thousand_nodes`, in the simulator. Without the fix, it gives up at node 320.

**Cost.** None.

**Independent check.** This was checked mainly by reading, which found no fault, since no job of 1,000 nodes was run. With 1,000 addresses
and a hard limit of 256 open files, a client ran out of descriptors, said so, and missed the one live node.
