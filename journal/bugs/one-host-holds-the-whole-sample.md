# A true majority could not go on

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `scale/one-host-holds-the-whole-sample`: 128 nodes were dealt to four hosts in turn, and the loss of one host failed the job, whether it
was running or being resumed. `coordination/majority-without-a-founder`: the first 17 of 36 nodes died, and the other 19 never found a leader.

**Cause.** Every (n/32)th member stood for the team, and all of those were on one host. Only 16 nodes ever tried to found a group. And behind
that, a node looked for a new leader among its neighbours, one every 1.5 s.

**Fix.** Majorities are of the whole team. A founder still polls only 32 nodes at first, now at random, since a thousand handshakes are costly.
That can only speed a founding up, and gives no team its majority: unless three quarters of them answer, or most before the first team, it polls all. Every node gets a turn to
found a group, in a shuffled order, and nodes that find most voters gone look for the leader in that order.

**Test.** `a_host_with_every_third_node_may_be_lost`, `a_job_is_resumed_without_a_host_only_on_the_users_word` and
`any_majority_has_a_founder_and_finds_it`. Without the fix, each waits in vain for a leader or a team.

**Changed tests.** The script's variant `resume` restarts every node but one host's, with a stream open. No node can tell that from
[old disks beside a team that is going on](one-empty-disk-splits-a-job.md), so it now takes `--gone`. An adapted copy gives that, and nothing else differs.

**Cost.** In a job of over 32 nodes that has lost more than a quarter of them and its leader, founding a group may wait 5 s, or 30 s if they
are silent. A thousand nodes on an overloaded machine would otherwise all be polled by one founder after another.

**Independent check.** The copy differs only in `--gone`, and only in the variant `resume`. That is sound, since no node can tell that variant from old disks. It does mean that the original of that variant waits, and does not go on.
