# Batches of an open stream stayed on hosts that had been left out

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** Two hosts were left out, since their folders had been deleted or a disk failed. They could still read 8 of 77 acknowledged batches, which no other had. Nothing copied those in 70 s, and the job did not pause.

**Cause.** A team does not miss a batch until its stream is closed. And every copier rested while there was a team with enough hosts.

**Fix.** A node outside the team, or one whose disk has failed to sync, sees to it once in each epoch that others have all copies of its streams' batches. It does not count its own.
The simulator's judge, once it counted nodes and racks as well as hosts, showed that no copier ran in a job on one host. It now does for streams.

**Test.** `hosts_that_are_left_out_give_the_team_their_batches_of_an_open_stream` fails in all seeds without the fix, and so do seeds 4090 and 4141 of `seeds_with_racks_and_changing_hosts_keep_every_promise`.

**Cost.** One question to up to 32 nodes from each host that stands by, in each epoch.
