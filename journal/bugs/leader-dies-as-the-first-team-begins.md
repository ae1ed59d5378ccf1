# A job with a stream paused if its leader died just as the first team began (open)

**Found by.** The independent checker, in 1 of 500 schedules.

**How it showed.** Of four serving peers, the leader was killed after two others had begun the first epoch, and before the last had. The three paused for the leader's node, and exited with 75. Nothing was lost, and the message gave the remedy.

At a load of about 150 the moment lasted longer. Then 3 of 40 schedules that lose a rack met it: 1330031, 1330431 and 1330731.

**Cause.** A peer cannot know that it is its node's first process. So it was a [witness](one-empty-disk-splits-a-job.md) of its team only once it had itself finished the team's first step.

**Fix.** Every member of the latest team that is known to have met is a witness. No member finishes that step before all have taken the view and synced the job and its bindings, so the word of one survivor will do for all.
A team has one process for each node, and only that process is counted. The rule holds for the first team of a resumed job too.

| Other option | Why not |
|---|---|
| A barrier after that step | The moment would last as long, and only end before the log says that reading has begun |
| Count every process that was heard when the job was drawn | A leader that was stopped may go by old heartbeats. With one lost disk, two jobs could then both take reads (by reading) |
| Go on if only one node is absent | It may be the last that knows of acknowledged reads, and the rest cannot tell that their disks were replaced (by reading) |

**What stays.** If a node is lost before any survivor has finished the first step, a job of `--peers`, or a resumed one, still waits for it if it has an open stream or serves lookups.

**Test.** `peers_outlive_a_leader_that_dies_as_their_first_team_begins` fails in all 40 seeds without the fix, and passes in 300 with it.
`peers_wait_for_a_leader_that_dies_before_their_first_team_has_met` has what stays.

## While the last host is awaited

An independent tester of the documented limits, a model, showed that what stays covers the whole wait for the last host.

**Tried, and undone.** A leader remembered the fresh nodes that it lost before there was a job, and began without them, taking them at their word on their inputs.
But a lost process may have been interrupted so that its command can name more reads. A tester's job then counted 4,000 of 7,000 reads and exited with 0.

**Fix, in part.** The same rule is back, in [`early_losses.rs`](../../crates/cluster/src/control/coordinator/roster/early_losses.rs), with two conditions. A process that a signal ends tells the leader first, and is always waited for.
One that dies without a word is waited for 30 s after the last host has come, or a third of the pause limit. If it comes later with other reads, it is refused, as it is if it dies just after the job has begun.

**If the leader is the one that dies.** Until there is a job, each of its answers has a digest of its own inputs, provided that it is fresh, is not leaving, and has been heard since that follower came.
The followers bring the last such word to the next leader. If all agree, and that has never heard the lost one itself, the same rule applies. Only a process that has brought the word counts as its node's first.
The digest must be that of no inputs, or of just those of a node that is here. Sending the inputs themselves could take megabytes for each heartbeat.

**What is still open.** The job waits if too few are left that ran beside the lost host for a second, as in a job of three, if it is resumed, or if the leader is lost with another host.
The first is the safe choice: the lost host may only be cut off, and may have begun a job with an earlier process of the one that came last.

**Test.** `peers_begin_without_one_that_has_died_while_they_awaited_the_last`, `peers_that_have_come_since_one_was_lost_wait_for_it`, their twins for a leader, and `a_peer_that_is_interrupted_before_the_job_has_begun_is_waited_for`.
