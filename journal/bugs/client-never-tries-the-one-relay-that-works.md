# A client that reached only one node never tried it as a relay

**Found by.** The audit of what clients sent and got back.

**How it showed.** In a job of seven sound nodes, a `query` that a firewall let reach only one of them failed at any
time-out (`histories/client-never-tries-the-one-relay-that-works`).

**Cause.** The searches for all nodes took their turns from one counter, so each node could get the same three relays in
every round.

**Fix.** Each node has its own counter.

**Test.** `every_relay_is_tried_for_a_node_whatever_is_sought_in_between`. Without the fix, three of the six relays are
never tried.

**Cost.** None.

**Independent check.** Through a single reachable node, `query` succeeded with up to 48 nodes, `stop` with up to 64, and `submit` with 7.
But the search is slow: `submit` failed with 64 nodes, and `status` failed with 7 and said wrongly that the job had no leader.
