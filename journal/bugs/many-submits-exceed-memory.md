# Many clients at once took the nodes over `--memory`

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** At the least memory, 55M, 48 clients that submitted at once took a node past 100M.

**Cause.** Each connection had 8 MB for its requests, and one more request, outside the pool.

**Fix.** All clients of a node share one room, a 32nd of its memory and at least 3 MB. A large request is not read from its socket until it has room, and its client gets signs of progress meanwhile.
Connections of nodes have no part in that room, since a batch waits for its copy, and two full nodes would wait for each other. To count every stream in the least memory was rejected: a thousand would ask for gigabytes, even if their clients come in turn.

**Test.** `dozens_of_clients_that_submit_at_once_keep_within_the_least_memory`, in which a node took 154M of 55M before.

**Cost.** Many clients of a small node wait for each other. One that takes over 2 s to send a batch gives its room up meanwhile, so that it holds up no others, and that batch is then outside the bound.
