# One spare for a hung host split a job with a stream

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** The last of three hosts hung, and got a spare. The spare was cut off, and later the second host too. Those two went on. The hung host woke, and went on with the first. Both sides acknowledged and published their own reads.

**Cause.** The last team had two hosts, and a tie is broken by the nodes outside it. A process that had been replaced was ruled out only for teams that its node was in. So one rank broke the tie for both sides.

**Fix.** Such a process counts for no later team, whether or not its node was in that.

**Test.** `a_process_that_has_been_replaced_makes_no_majority`, now also with a team that lacks its node.

**Cost.** A host that wakes after it has been replaced breaks no tie, even if its spare is dead.

## With a spare for a second host

Another such tester cut off the spare together with the second host. The hung host woke beside the first, and the second got a spare there. The job split again.

**Cause.** Only one host seemed to have been replaced, since only new processes were taken to stand in for another. The woken one stood in for its own spare.

A third tester then let both hosts of a job hang in turn, and wake together beside neither spare, with the same result.

**Fix.** While a woken process is heard in the place of its spare, only witnesses count.

**Test.** `a_replaced_process_that_wakes_does_not_show_that_its_spare_is_dead`.

**Cost.** Such a side needs `--gone`.
