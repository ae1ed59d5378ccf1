# A leader without followers never gave way

**Found by.** Seeds 31006053 and 12015586 of the simulator.

**How it showed.** A serving job of two nodes published, and then made no progress.

**Cause.** After one node was mute, each founded a group, and both followed the leader of the earlier one. Only the earlier group was meant to give way, but its leader heard every node and so polled none.

**Fix.** A leader that has no team yet, or is paused, leaves its group once its own node follows another. Any other leader stays, since its node may still have an answer from before the election.

**Test.** `two_nodes_have_one_leader_soon_after_either_was_mute`. Of 3,000 fresh seeds, 44 failed without the fix, and one with a fix that left out paused leaders.
With the whole fix, none of 3,000 more did. The two seeds already passed before it, by a change of timing.

**Cost.** None was seen.
