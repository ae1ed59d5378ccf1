# `query` gave up while a lost node's shards were being counted again

**Found by.** A tester of the core.

**How it showed.** One of three serving nodes was killed. A query failed at its `--timeout`, though the job was advancing, and answered a few seconds later.

**Cause.** [The earlier fix](query-gives-up-while-the-job-counts.md) told of progress only while a node had no directory. The survivors hand out the old one, which names the dead owner.

**Fix.** A directory says whether a later team is getting on with the next. That, or a newer directory, starts the client's time-out anew. Shards whose owners live are still answered meanwhile.

**Test.** `a_query_waits_while_the_shards_of_a_lost_node_are_counted_again`.

**Cost.** A directory has one more byte.

**Independent check.** The original case passed, waiting 27 s with a time-out of 2 s. Twelve queries across kills, restarts, a pause and an
unreachable owner gave the same counts, and with one node of four left the query still gave up on time.
