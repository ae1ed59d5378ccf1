# A node with a slow disk of its own stayed, if its host had another node

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Seed 937213 with mate pairs (known defect 33) took 131 s. That had been put down to a stream's need for
two hosts, but the sick node's host had a sound node too.

**Cause.** The time that a disk was busy was averaged over the nodes of its host, which halved it.

**Fix.** A node whose disk takes four times as long as the others' is judged by its own figure too.

**Test.** `a_node_with_a_slow_disk_of_its_own_is_left_out_though_its_host_is_needed`. Without the fix, no node was left out in any seed.

**Changed tests.** Seed 937213 has its former limit again. The simulator now counts the 60 s from the last new batch only if the sick
node is the only one of its host, which a stream cannot do without.

**Cost.** None.

**Independent check.** The changed test was checked only by reading. Its allowance now needs one more condition, so it is stricter than
before. The fix itself was not tried on real processes.
