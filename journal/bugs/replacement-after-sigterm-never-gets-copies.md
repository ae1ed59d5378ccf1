# One SIGTERM counted as dozens of losses, and the replacement got no copies

**Found by.** An independent tester of the store, a model.

**How it showed.** After one of two hosts had left, its replacement stood by with 0 of 151 batches while `status` said `saved`.
`two-sigterms-are-recorded-as-dozens-of-faults` shows the losses in `run.json`.

**Cause.** A paused job took back any node, even one that had handed over and been left out for that. Each round was a loss of its rank, which then
counted as flapping for good.

**Fix.** A node that has handed over is never taken back, and a leaving node does not keep the last one from going on alone. Nor does one that has
been left out three times.

**Test.** `a_host_that_leaves_is_lost_once_and_its_replacement_gets_copies` fails in all 12 seeds without the fix.

**Cost.** None.
