# The only host with the results deletes a lost host's reads

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** Two hosts shared a state folder and had an OUT each. One died. The other warned that the results had no second copy, and deleted both hosts' batches.

**Cause.** A node applied its own outcome, which says that its host has the results, to every folder in sight.

**Fix.** The outcome says if that host is the only one. The folders of other nodes then stay, unless they lie in OUT.

**Test.** `the_only_host_with_the_results_leaves_the_reads_of_a_lost_host`.

**Cost.** None.
