# A node with a pipe gave up while the nodes gathered

**Found by.** A tester of the operator's tools.

**How it showed.** Under `--peers` with a pipe, `--gone` and a `--pause-limit` of 5 or less, the pipe's node exited with 75. With any limit, it also gave up 5 s before a job that lacked a node
at its start, and said only that it had no answer.

**Cause.** The client that submits a node's pipes waited for the pause limit, from its start. The job's pause begins only after the election and up to 5 s of gathering.

**Fix.** That client waits 15 s longer, so it is the job that decides.

**Test.** `with_a_pipe_and_a_node_that_never_comes_back`. Without the fix, the pipe's node exits with 75.

**Cost.** If the job goes on but that client gets no answer, the node gives up 15 s later.

**Independent check.** Under a pause limit of 3 s, a node with a pipe was left alone, lacked one of three nodes, or lost both others amid
its reads. Each time it exited with 75 within 16 s and gave the job's own reason.
