# A host that lost only large packets failed the job, and clients did not go round it

**Found by.** A tester of the core.

**How it showed.** With a wrong MTU on one of 24 hosts, all nodes exited with 75 at the pause limit. If only a client's large packets to one
node were lost, `submit` and a large `query` failed at their `--timeout`.

**Cause.** Links were checked with small pings, which passed. A link was then blamed only after three complaints, and the host named another
peer each time. A client too took a relay only if a small ping failed.

**Fix.** A link is checked with a ping of 10,000 bytes each way, which fills even a jumbo frame. So the host is left out, and stays out until its
links are mended. A client seeks a relay with such pings once a large request to the node has timed out. A relay that doubts
a link checks it with the client's own ping. At first it always used a large one, which made a node with a slow disk look busy; seed 937213 showed that.

**Test.** `a_host_that_loses_large_packets_is_left_out_soon`, `a_host_is_not_taken_back_while_it_loses_large_packets` and `a_client_goes_round_a_node_that_loses_its_large_packets`.
All fail without the fix.

**Cost.** The protocol has a new request. Each check of a link moves 20 kB. A client waits for one time-out before it goes round, which is 16 s for a batch.
As with any broken link, a sound end may be left out first. That happened in 3 of 24 simulated runs, which then took up to 30 s.

**Independent check.** The first cases were run again on eight hosts. The job succeeded in 13 s when one host lost all large packets, and in
20 s when only the client's were lost.
