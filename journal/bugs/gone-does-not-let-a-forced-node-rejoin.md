# Once a forced job had lost a node for good, no other could be restarted, even with `--gone`

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Item 38 of the reviewers' `known`.

**Cause.** A new process with `--force` stays out until all nodes have confirmed their reads, since it may be meant for other reads on any host. That did not take the user's word.

**Fix.** Nodes that are said to be gone are not waited for. Without that word the process still stays out, and rejoins if `--force` is left out.

**Test.** `a_forced_node_rejoins_without_a_lost_one_on_the_users_word`. Without the fix, the node is not in the team.

**Cost.** None.

**Independent check.** Two of four forced nodes were killed, and one was started again with `--force` and with `--gone` for the other. It
joined the team, and the contigs were right.
