# A team in doubt waited for a node that had been left out before the doubt arose

**Found by.** The simulator, with seed 9201941 of the successive jobs.

**How it showed.** A serving job had two hosts with two nodes each. Node 0 went deaf for good, and the rest went on. Then node 1 was cut off for a while, and the second
host published alone, in doubt. Node 1 came back, so all members of the last undoubted team were heard. But the job stayed paused and answered no lookups until it was given `--gone 0`.

**Cause.** Once a team in doubt had met, the teams before it were forgotten. So nothing but hearing every node could show that no other had followed those.

**Fix.** A team in doubt is never taken to have met. The last undoubted team then stays among the predecessors of every later view, and the usual rule of succession decides when an undoubted team may follow.
The special rule is gone. The team in doubt itself still answers only while every node is heard.

This is safe for the reason that the usual rule is. Let T be the last undoubted team that is known to have met. A rival that serves, or has acknowledged a stop, descends from a team R that had most of T as witnesses.
The new team needs most of T too, so one process is counted by both. If it has taken the view of R, or of a later team, it has told this leader. That team is then among the last ones, whatever the epochs of the teams in
doubt, and the argument repeats with it. Nor can the process take either view without the other's leader knowing, since both views list T, and so follow only the views that they list.

**Test.** `a_doubt_ends_once_most_of_the_last_undoubted_team_is_heard` and `a_seed_that_once_stayed_in_doubt_passes` fail without the fix.
`a_node_that_changes_sides_ends_no_doubt_while_its_last_team_may_go_on` fails in 3 of its 12 seeds if the special rule is merely dropped. It has also shown [an older bug](team-in-doubt-serves-once-it-hears-of-a-later-team.md).

**Cost.** A view lists the epochs that are in doubt in place of one flag, which takes no more room while there are none. The team that follows needs most of the last undoubted one even if every node is heard. So it may have to
take back an unfit node of the first host for one epoch, as it would have without the doubt.

**Independent check.** With real processes, the team in doubt refused lookups, answered once the paused node was back, and could then be
stopped; before the fix it did neither of the last two. In 90 runs with random partitions, pauses and restarts, all 643 answered queries
were right, and none followed a successful `stop`.
