# `--gone` on one node did not end the wait for a lost node that was comparing its pipe

**Found by.** The independent check of [an earlier fix](job-asks-for-reads-when-the-node-of-a-pipe-is-away.md).

**How it showed.** A resumed job of `--peers` lost the node that was comparing its pipe with the saved reads. One other node was started again with `--gone`, as the guide says, and the job still failed at its pause limit.
It goes on if all others are started again with that option.

**Cause.** The pipes of nodes that are said to be gone were struck from the awaited ones only when a leader adopted the job, and not when a node joined one that was running.

**Fix.** A leader now ends the wait for any pipe whose reader is said to be gone, with the command by which that reader would have confirmed it.

**Test.** `with_one_nodes_word_that_the_node_which_was_comparing_a_pipe_is_gone`.
