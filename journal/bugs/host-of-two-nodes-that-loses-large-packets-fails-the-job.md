# A host with several nodes that lost large packets could still fail the job

**Found by.** [The audit](../audit-after-the-last-fixes.md). It is what is left of [an earlier bug](host-that-loses-large-packets-is-not-got-past.md), and no regression of its later fixes.

**How it showed.** A host with two of five nodes got a wrong MTU just after a stream was closed. With `--pause-limit 20`, all nodes exited with 75 in about one run of four. Nothing was lost, and the same commands resumed once the link was mended.
At the default limit all seven runs finished, but after up to 214 s instead of 8.

**Cause.** By the logs and by reading, only the links that were complained of were checked. So one node of that host and one sound node were left out, and the other node of that host stayed. Copies to it then stalled for 24 s each.
If the job paused, it took back the unfit nodes along with the sound one, and stalled again.

**Fix.** Once a host with several nodes is complained of, each of them has seven links checked, spread over the team. The ends that go are first those whose host has broken links to the most hosts.
Checking all links of a team of up to eight was tried first. That mended this case on real processes (8 of 16 runs failed before, and none of 16 after), but the simulator then
left out sound nodes or stalled in 36 of 80 seeds with teams of 5, 12 and 24 nodes. With the present rule it does so in none.

**Test.** `a_host_of_several_nodes_that_loses_large_packets_is_left_out_whole`.
