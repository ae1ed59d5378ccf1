# A client that reached only one node found it as a relay too slowly

**Found by.** A tester of [the last fix of that search](client-never-tries-the-one-relay-that-works.md).

**How it showed.** Behind a firewall that let it reach one node of seven, `status` said that a sound job had no leader. With 64 nodes, `submit` failed.

**Cause.** Each search tried three relays, beginning with the neighbours of its target, even if another node had just answered the client.

**Fix.** Unless one of those three has lately answered the client, the search also tries the node that it has last heard from.

**What was tried.** Every search first tried that node. Seed 27 of `links_that_the_job_itself_fills_cost_no_host` then ran out of time. Any change of timing moves that seed by some
20 s, which is all that it has to spare of 350. Most of its time goes to sending the sample's windows to their owners. The sketch takes under 25 kB, and gathering it only once did not help.

**Test.** `a_client_that_reaches_only_one_node_goes_through_that` fails in half of its seeds without the fix.

**Cost.** A search may send one more ping.

**Independent check.** A client that could reach only one node of seven got the status through each of them in under 5 s, and `submit`,
`query` and `stop` worked through the last. The script on real processes was removed, and only the simulator tests this now.
