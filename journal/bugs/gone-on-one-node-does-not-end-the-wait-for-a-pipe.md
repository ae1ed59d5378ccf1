# `--gone` on one node does not end the wait for a lost node that was comparing its pipe (open)

**Found by.** The independent check of [an earlier fix](job-asks-for-reads-when-the-node-of-a-pipe-is-away.md).

**How it showed.** A resumed job of `--peers` lost the node that was comparing its pipe with the saved reads. One other node was started again with `--gone`, as the guide says, and the job still failed at its pause limit.
It goes on if all others are started again with that option.

**Cause.** The pipes of nodes that are said to be gone are struck from the awaited ones only when a leader adopts the job, and not when a node joins one that is running.

**Why it is open.** It needs a new command in the voters' log. That was not tried, since the job fails loudly, loses nothing, and is resumed by the commands that its message names.

**Test.** [The script](../../tests/known/histories/gone-on-one-node-does-not-end-the-wait-for-a-pipe.sh) is expected to fail.
