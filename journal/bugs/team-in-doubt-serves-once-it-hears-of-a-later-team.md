# A team in doubt answered lookups once it had heard of a later team, even after `stop`

**Found by.** A developer, while testing [a weaker rule for the end of a doubt](team-in-doubt-waits-for-a-node-that-was-left-out-before.md). The bug is older than that rule.

**How it showed.** In the simulator, a partition parted the two hosts of a serving job, and both went on. One node of the first host then changed sides. The rest of that host was stopped and succeeded,
and the second host answered lookups. Its counts were right for its job, but a client may by then mean the next job of that name.

**Cause.** A leader was in doubt only while a doubted team was among those that may be the last. The node that came over showed that a team with a greater epoch had met. The leader's own team
was thus no longer among them, though it ran on.

**Fix.** A leader is in doubt too if its present team was formed so.

**Test.** `a_node_that_changes_sides_ends_no_doubt_while_its_last_team_may_go_on`. Without the fix the second host answers in 9 of its 12 seeds.

**Independent check.** With real processes, the second host answered nothing after a node had changed sides and the first host had been
stopped, in three runs. The program before the fix passed the same three, so only the simulator shows the difference.
