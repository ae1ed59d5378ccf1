# A node with a pipe could give up after a firewall had forgotten all connections

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In two of five runs of one schedule, on a crowded machine with a pause limit of 20 s, that node exited with 75 although the others had a new team. The same command
resumed the job. With the default limit, four of four held.

**Cause.** Its client has two connections to each node, and replaced each only once it had owed an answer for 10 s. One that had been idle was found dead only when a later team needed it, and
a batch is waited for longer still while its node answers pings. In the simulator a client stood still for up to 35 s.

**Fix.** Once a client replaces a connection that used to work for its silence, it also replaces all that have given no answer since that began.

**Test.** In `a_client_goes_on_after_a_firewall_has_forgotten_all_connections`, batches must be acknowledged again within 20 s. Eight of its twelve seeds fail without the fix.

**Cost.** After a node has fallen silent, a client dials once more the nodes that it had not heard from meanwhile. A pause limit of little over 10 s is still too short for this fault.

**Independent check.** Twice, every open connection of seven hosts and of a `submit` from a pipe fell silent at once. The client finished 12
s later, and the contigs were right. A node's own pipe was not tried.
