# `stop` does not ask a process that was replaced (open)

**Found by.** The developer of the store, a model.

**How it showed.** By reading. If a working member has taken the rank of a process that is cut off, `stop` succeeds without that process. Only the note in a shared OUT keeps it from publishing.

**Cause.** `stop` asks one process of each rank.

**What was tried.** Nothing beyond [asking every rank](stop-succeeds-though-a-cut-off-node-may-publish.md).

**Test.** None.
