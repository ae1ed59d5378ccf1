# `query` could never succeed if one request took a node over 9 s

**Found by.** A tester of the core.

**How it showed.** Three nodes served a spilled table of 50 Mb, and each read of one node's disk took 5 ms. A query of 20,000 k-mers exited with 1 after two minutes, whatever
`--timeout` was, while the node worked on that very request again and again.

**Cause.** A client's call had a fixed time limit, however well it was getting on. That of a lookup was 1.5 s, and grew to 9 s.

**Fix.** A client's limit is now on the time without a sign of progress. A node sends such a sign up to four times a second while a lookup finishes partitions, and
[while a request trickles in](submit-gives-up-on-a-thin-link-that-it-keeps-full.md). A relay passes the signs on. After a sign, the limit is at least 10 s, since a thin link
delivers in bursts. A node that is dead or hung sends none. The time-out of a query also begins anew when some owners have answered.

**Test.** `a_query_waits_for_a_lookup_that_advances`, `a_client_waits_for_a_lookup_that_its_link_carries_in_bursts` and `the_answers_of_some_owners_are_progress`. Without the fix, the query gives up.
No test has a slow lookup behind a relay.

**Cost.** The protocol has a new message. A node that dies or hangs within 10 s of a sign is given up only after those 10 s.
A client waits for a slow lookup to its end, even if the job has given those shards to another node meanwhile.

**Independent check.** Queries of 20,000 k-mers on a slow disk or on links of 64 to 256 kbit/s, directly and through a relay, gave the right
counts, also when a node was frozen or killed in the middle, and one ended within 12 s once all nodes were frozen. None hung or took a wrong
answer. But a query still gave up on a sound job in the one run at 40 kbit/s, and in two of five at 128 kbit/s with a time-out of 8 s, and
on such links it often warns falsely that no node answers. [That has since been mended](query-gives-up-on-a-thin-link-that-it-keeps-full.md).
