# Many clients at once take the nodes over `--memory` (open)

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** At the least memory, 55M, 48 clients that submitted at once took a node past 100M.

**Cause.** By reading, `rpc::serve` allows one more request for each connection, outside the pool. The least memory does not grow with the streams.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/hosts/many-submits-exceed-memory.py) is expected to fail.
