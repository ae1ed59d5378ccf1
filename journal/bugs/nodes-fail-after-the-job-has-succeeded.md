# Nodes failed after their job had succeeded, though they could have known

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In the simulator, once it followed every node to its exit (items 13 to 15 of the reviewers' `known`). A node that restarted near the end waited out the pause limit beside the
finished contigs (seed 5000696). And when the leader died after it had told only some nodes of the end, the rest, the publisher among them, founded a group and paused for the batches that the first had deleted (seed 5000350).

**Cause.** Only the leader told of the end. A process that had met no leader did not use the id in its manifest, and a paused job never looked in OUT. The simulator ended each run at the first exit with 0.

**Fix.** The voters [tell every node](../../crates/cluster/src/control/ending.rs), and other nodes tell the voters if the leader does not answer. A process that was started as its predecessor was goes by
its manifest. A node whose job fails while it waits for batches, or for its first team, looks in OUT first. A node that nobody can reach, and that does not share OUT, still cannot know.

**Test.** `all_hear_of_the_end_though_the_leader_dies_as_it_tells_them`, in which 7 of 60 seeds fail without the news, and the judge of all random seeds: after a success every node must exit, and may fail only if its host has had a fault and it could not see the result.

**Cost.** One request from each node at the end, and one to each node from each voter in place of their polls.

**Changed tests.** `miss_the_end` in `explanations.rs` and `nodes_that_were_paused_while_most_voters_finished_do_not_run_the_job_again` now also cut their frozen nodes off,
which would otherwise find the news in their sockets and not miss the end.
With the new timing, seed 2067 cut off one of two hosts in a job with only files, which then went on alone, as it may. The simulator's judge took that for leaving out a sound host.
It now allows it, but only in such a job, to a leader whose own host has had a fault, and if there is just one sound host.

**Independent check.** The two tests need their cuts, since a frozen node may now hear the news. That left no test of nodes that are only frozen, so
`nodes_that_were_only_paused_while_most_voters_finished_do_not_run_the_job_again` restores that case, and passes. The allowance for seed 2067 follows a real change, that a host may finish a job with files alone.
I parted two such hosts of `--peers` that named different files by one relative path. After the reads were saved, both published the reference's bytes, also into one OUT under `--force`. Before that, both exited with 75 and published nothing.
