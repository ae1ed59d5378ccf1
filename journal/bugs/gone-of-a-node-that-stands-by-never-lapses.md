# The `--gone` of a node that stood by never lapsed

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** Three of six hosts died, and the rest were started again with `--gone`. One had a full disk, and stood by. The three were repaired and joined. A later partition split the job, since that one still said that they were gone.

**Cause.** A process's word lapsed only once that process had worked on the job.

**Fix.** Each view lists the processes whose word it was made on. A word lapses once such a team is known to have met.

| Other option | Why not |
|---|---|
| The node drops its word when it hears of a later epoch | It cannot tell whether the first team that it hears of came before its word or after |

**Test.** `the_users_word_lapses_though_the_node_that_got_it_stands_by`.

**Cost.** The manifest has a new field.
