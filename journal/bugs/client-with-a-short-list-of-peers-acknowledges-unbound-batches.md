# A client that listed only some of the peers acknowledged batches that other reads could displace

**Found by.** A tester of the clients.

**How it showed.** `submit --peers` named only the first of three nodes, and printed `saved` for ten batches. That node was killed. Other reads were then accepted, and the job succeeded with those alone.

**Cause.** The client took the size of the job from its own list, so it bound its batches on one node and took that for all members.

**Fix.** A client that finds a stream sees the team's members and the absent nodes, and is refused if its list is shorter. With a longer list it acknowledges nothing, since a node that does not exist never answers.

**Test.** `a_client_that_lists_only_some_of_the_peers_is_refused`, whose client succeeds without the fix.

**Independent check.** Three short lists and two with repeated peers were refused, and a longer one acknowledged nothing. Lookups through a
short or a long list gave the right counts. A list of the right length in another order is still accepted by `submit`.
