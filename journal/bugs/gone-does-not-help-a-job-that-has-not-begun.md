# A job that had lost most nodes before it began asked for `--gone`, and then still waited for them

**Found by.** A developer, in the simulator.

**How it showed.** Seed 7102164 of `seeds_keep_every_promise`, until a change of timing made it draw otherwise. Three nodes of five were lost before there was a job. The others found no leader and named `--gone`, which gave them a leader but no job.

**Cause.** The user's word counted for founding a group and for resuming a job, but not for drawing one.

**Fix.** It counts for that too. A new job of `--peers` still needs every node, since each names its own reads.

**Test.** `a_job_begins_without_most_nodes_on_the_users_word`. Without the fix, no team forms.

**Cost.** None.

**Independent check.** By reading only, and no fault was found. Nodes count as gone only if every unheard one has been
named.

**A later check.** A second check, again only by reading, found no fault.
