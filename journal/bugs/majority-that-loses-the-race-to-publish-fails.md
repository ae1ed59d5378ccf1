# A majority that lost the race to publish exited with 75 beside the right contigs

**Found by.** A reviewer's recorded schedules at 6219e351, in one of 48 that aim at this race.

**How it showed.** Both sides of a partition published into one OUT. The single node won. The other two said "cannot write in OUT: No such file or directory", and exited with 75.

**Cause.** The winner deletes the other side's drafts before OUT shows its success. The loser looked there once, in between. Only a minority or a paused team looked again as it ended.

**Fix.** So does any node that has failed in the phase `publish` while some node is absent. What counts as the job's success is unchanged: a whole result of this job, which was not there
when the command began. A loser that has exited before the winner has finished still gives 75, since OUT then holds no result.

**Test.** `a_majority_that_fails_to_publish_succeeds_if_the_other_side_has_published_in_its_out`. It makes the majority fail by a full folder, since the moment of the race is too short to aim at.
