# A woken node answered after the stop

`one_of_two_nodes_that_has_missed_the_stop_does_not_serve_on_alone` failed once, under heavy load.

Node 1 was paused just after the job had published. Node 0 went on, was stopped and exited. Node 1 woke, founded a group of its own, and paused the job 1.2 s later, as it should. But a client got the directory of the table from it.

**A wrong guess.** I first blamed `Lookups::directory`, which answers whenever the node has an index. But its caller always asks the leader.

**Cause.** The leader allowed lookups if no member was *known to be lost*. A new leader knows of no loss until its first probe has come back, and node 1 was a new leader.

**Fix.** The leader must have *heard* every member. That delays lookups by one heartbeat after a change of leader. The fault test is unchanged, and
`a_new_leader_allows_no_lookups_until_it_has_heard_every_member` plays that order of events.
