# A job waited for ever for an unfit node that had been half of a small team

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9002026, a serving job of three hosts was down to two for a moment, and one of those had a full disk. All three were then heard and two were
sound, but the job paused for good. In seed 9001006, a paused job drew a team of two nodes between which the link was broken, and all nodes were then restarted. It could
leave out neither of the two. Seed 9019189 was like the first, with an open stream and a node that had yet to work on the job.

**Cause.** A new team must have most of every team since the last that has met. The paused job formed one of all nodes again and again, but that never met, since it had the
unfit node. So the team of two always counted. And two members of it that had not worked on the job were both needed for what it might have bound a stream to.

**Fix.** A member of the present team that has begun its epoch counts for the earlier teams even if it is left out of the next. Any other leader that counts on it learns of the present
team, and needs most of that too, so the job still cannot split. And one member is enough to know the streams if its process was in that team, or if it holds the lists with which all of them were closed.

**Test.** `seeds_that_once_paused_for_a_node_that_was_heard_pass` has the three seeds, which fail without the fix.

**Cost.** A node's first message to a leader has one more byte.

**Independent check.** A serving job that was down to two nodes, one with a full disk, finished once the third was back, though it did so
without the fix too. About 60 random runs of overlapping faults split no job, and reading the new rule showed no way to two teams.
