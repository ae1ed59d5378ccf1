# A first host that was replaced answered on after the stop

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** The first of two serving hosts was cut off, won the tie, and served on alone. Its rank got a spare. `stop` exited with 0, and the first host went on answering, with the right counts.

**Cause.** One host may be replaced, though under `--serve` the first of a team of two is a majority by itself. `stop` feared a replaced process only until the job had published.

**Fix.** The manifest notes whether the processes that were replaced were most of a team. If so, `stop` ends the nodes that it reaches, names the others, and exits with 1, unless `--gone` has named them.
The job hears nothing of the first host whether that is dead or cut off, so only the user can tell.

| Tried | Result |
|---|---|
| Such a spare waits for `--gone` | It mended the case, but a job paused for one ordinary replacement whenever its team had just shrunk to two hosts, as in seed 4062 of the simulator. Undone |

**Test.** `a_stop_fails_while_a_first_host_that_was_replaced_may_serve_on`.

**Cost.** After such a crash and a spare without `--gone`, `stop` exits with 1, though the job ends well. The manifest has a new field, `has_replaced_majority`.
