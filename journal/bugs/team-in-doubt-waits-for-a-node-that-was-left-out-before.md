# A team in doubt waits for a node that had been left out before the doubt arose (open)

**Found by.** The simulator, with seed 9201941 of the successive jobs.

**How it showed.** A serving job had two hosts with two nodes each. Node 0 went deaf for good, and the rest went on. Then node 1 was cut off for a while, and the second
host published alone, in doubt. Node 1 came back, so all members of the last undoubted team were heard. But the job stayed paused and answered no lookups. Its message names
the way out, which is `--gone 0`.

**Cause.** A doubt ends only when every node is heard or is said to be gone. That may be more than is needed, since no other team could have been formed without node 1.

**Fix.** None has been tried. The rule is what keeps a job that has been stopped from serving on elsewhere, so a weaker one needs a proof.

**Test.** `a_team_in_doubt_is_expected_to_wait_for_a_node_that_was_left_out_before` is expected to fail.
