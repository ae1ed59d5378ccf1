# A batch that a host had handed over kept one copy for good

**Found by.** An independent tester of streams, a model, whose checker counted each batch's copies once all was calm. Five scripts showed it.

**How it showed.** Both holders of a batch of an open stream were outside the team: paused, left out, or leaving beside silent hosts. They handed the batch over and ended. It then lay on one member for as long
as the job was calm, and one more crash lost it. With two hosts left out for a partial partition, the stream could not even be closed.

**Cause.** A team counts copies when its epoch begins, and only the loss of a member begins one. A leaving node gave one copy, and left the second to a team that never heard of it.
A node that was left out gave two, but counted another such node as a holder.

**Fix.** [Whoever is handed a batch sees to it](../whoever-holds-it-copies-it.md), until members have all of its copies.

**Test.** `what_two_hosts_hand_over_as_they_wake_gets_its_second_copy` and `hosts_that_are_left_out_do_not_count_each_others_copies`. The simulator's check of a job at rest, which every seed gets, now demands the copies on members.

**Cost.** Nothing in a job without handovers. The second copy comes 5 s after the first. No format changes.
