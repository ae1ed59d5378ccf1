# A leaving node can end before it has handed its reads over (open)

**Found by.** The developer of the store, a model.

**How it showed.** In the simulator, a node on a link of about 5 kB/s was given up, and ended with its own file unread. By reading, one whose nearest 160 nodes are silent finds no taker.

**Cause.** The hand-over starves the heartbeats, and the search for a taker is bounded.

**What was tried.** Nothing beyond [copying without a team](../copies-without-a-team.md).

**Test.** None.
