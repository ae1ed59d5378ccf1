# A first host that was replaced answers on after the stop (open)

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** The first of two serving hosts was cut off, won the tie, and served on alone. Its rank got a spare. `stop` exited with 0, and the first host went on answering, with the right counts.

**Cause.** One host may always be replaced, though under `--serve` the first of a team of two is a majority by itself.

**Tried, and undone.** Such a spare waited for `--gone`. That mended the tester's case, but then a job paused for one ordinary replacement whenever its team had just shrunk to two hosts, as in seed 4062 of the simulator. To fail the stop instead would fail it
after each such replacement.

**What no fix can do.** In one history the first host is dead, and the spare must join and the stop succeed. In the other it is cut off, and the stop must fail. The rest of the job hears nothing of it in either.

**Test.** `a_stop_fails_while_a_first_host_that_was_replaced_may_serve_on` is expected to fail.
