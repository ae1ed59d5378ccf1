# A node that may have missed the end gave up too soon, and asked for a retry that could not work

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** It exited with 75, and so did every retry (`histories/missed-end-asks-for-a-retry-that-cannot-work`). It gave up after 12 s, whatever `--pause-limit` was, and so did a sound node whose voters had
stalled before they died (item 16 of the reviewers' `known`, seed 5402424).

**Cause.** Such a node cannot tell the end of its job from a crash of most voters. It guessed the first for its time limit, and the second for its exit code.

**Fix.** It waits for the whole `--pause-limit`, unless another job has taken the voters' addresses. Under `--peers` it then exits with 1, since its own command cannot succeed if it is run again alone.
Other jobs share OUT, where it would have seen a success, so they still exit with 75.

**Test.** `a_node_that_was_away_waits_for_voters_that_are_back_within_the_pause_limit`, and `a_node_that_misses_the_end_and_cannot_see_the_contigs_says_what_it_knows_and_keeps_its_reads` for the exit code.
The judge of the random seeds no longer excuses giving up after 12 s.

**Cost.** Such a node stays for two minutes by default. If the voters had crashed after all, it exits with 1 although running all commands again would resume the job; its message says so.

**Changed tests.** Three tests demanded the old behaviour. `a_node_that_misses_the_end_gives_up_soon` became `a_node_that_misses_the_end_gives_up_at_the_pause_limit`. The first test above used to keep the voters
away for under 12 s, and now does so for up to 100. The second expects 1 in place of 75.

**Independent check.** By reading. The three old tests demanded the very behaviour that was the bug, so they had to change. The new ones bound the exit to 3 s past the limit, and keep the voters away for longer.
Exit code 1 after a mere crash of the voters is a true cost: a script that retries only on 75 will not start that node again. No read is deleted, and the node cannot tell the two cases apart.
