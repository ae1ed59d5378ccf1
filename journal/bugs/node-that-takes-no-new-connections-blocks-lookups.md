# A node that took no new connections blocked lookups

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Behind a firewall that had begun to drop new connections, the job kept the node and every `query`
failed (`histories/node-that-takes-no-new-connections-blocks-lookups`).

**Cause.** The team works on old connections, and nobody reported that new ones failed. Nor would the leader have seen
it, since it checked a link in one direction.

**Fix.** In a job that serves lookups, a member that is asked to relay a ping tries a new connection to that node, and
reports the link as broken if that fails. The leader checks the links of such a job in both directions. Falling back on
an old connection would not do, since most nodes have none to each other.

**Test.** `a_node_that_takes_no_new_connections_is_left_out_once_a_lookup_needs_it`. Without the fix the query fails at
its time-out.

**Cost.** Three handshakes for each lookup that takes over half a second, and twice the checks of links under `--serve`.

**Independent check.** Lookups were answered with two of five nodes blocked, with a firewall that resets connections, and with a client that
reached only one other node. A `submit` got past such a node too. With three of five or one of two blocked, the job paused and said why, and
the query failed.
