# A first host that was replaced answered on after the stop

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** The first of two serving hosts was cut off, won the tie, and served on alone. Its rank got a spare. `stop` exited with 0, and the first host went on answering, with the right counts.

**Cause.** One host may be replaced, though under `--serve` the first of a team of two is a majority by itself. `stop` feared a replaced process only until the job had published.

**Fix.** The manifest notes whether the processes that were replaced were most of a team. If so, `stop` ends the nodes that it reaches, names the others, and exits with 1, unless `--gone` has named them.
The job hears nothing of the first host whether that is dead or cut off, so only the user can tell.
A process that comes back on the first host, with its folder, shows that the one there has ended. At first that was missed, and an independent tester of the fix, a model, got a needless exit 1.

| Tried | Result |
|---|---|
| Such a spare waits for `--gone` | It mended the case, but a job paused for one ordinary replacement whenever its team had just shrunk to two hosts, as in seed 4062 of the simulator. Undone |

**Test.** `a_stop_fails_while_a_first_host_that_was_replaced_may_serve_on` and `a_process_that_is_back_in_its_nodes_first_place_shows_that_the_one_there_has_ended`.

**Cost.** After such a crash and a spare without `--gone`, `stop` exits with 1, though the job ends well. The manifest has a new field, `has_replaced_majority`.

## A client that reaches the old host (open)

The same tester ran `stop` on the first host while that was cut off. It wins the tie there, so `stop` exited with 0, and the second host served on with the spare.
Likewise a replaced second host leads a team of its own, in doubt. A client with the first addresses then finds that team, and waits or fails.

The first host hears nothing of the second whether that is dead or has a spare. So either each `stop` without the second host must fail, or the spare must wait for `--gone`, which was tried and undone above.

**Test.** [The script](../../tests/known/hosts/stop-on-a-replaced-first-host-leaves-the-job-serving.py) is expected to fail.
