# `stop` failed for a node that had been given as gone

**Found by.** An independent tester of these fixes, a model.

**How it showed.** A job was resumed with `--gone 2`, and a later `stop` exited with 1 and named that node.

**Cause.** [The stricter stop](stop-succeeds-though-a-cut-off-node-may-publish.md) asked for a word that lapses once the job goes on.

**Fix.** The manifest marks the process that was said to be gone. A later process of that rank has no such mark.

**Test.** `a_stop_succeeds_without_a_node_that_was_said_to_be_gone` fails in all 4 seeds without the fix.

**Cost.** None.
