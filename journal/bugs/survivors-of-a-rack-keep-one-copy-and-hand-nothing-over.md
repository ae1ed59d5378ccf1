# The survivors of a rack kept one copy, and left with it

**Found by.** An independent tester of the store, a model.

**How it showed.** The rack that wins ties was lost while a stream was open. A survivor then got SIGTERM, and idled for 10 s beside a sound host. 24
of 48 acknowledged batches were gone.

**Cause.** Only a team copied batches, and none forms without a majority.

**Fix.** Each node has a copier, which needs no team. It runs whenever none has copied for 5 s, and once more before a node leaves. See [the
decision](../copies-without-a-team.md).

**Test.** `survivors_without_a_team_restore_their_copies` and `a_host_that_leaves_without_a_team_hands_over`. Both fail without the fix.

**Cost.** Nodes that are cut off for over 5 s make copies that turn out to be needless, up to as much again as they hold.
