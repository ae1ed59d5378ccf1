# A restarted peer with two pipes can fail the job

**Found by.** An independent tester with a record of clients, a model, in three scripts.

**How it shows.** A peer crashes when one of its pipes is saved and another is not, and is started again with the same reads.

- If the pipes take longer than `--pause-limit`, the running team gives up for want of a client.
- If the peer's disk cannot hold all of the unsaved pipe, it reads that to its end and then fails.
- If the job is paused and rightly waits for the peer, another peer's pipe may give up just as the job goes on.

All exit with 75, and no saved read is lost. Restarting all hosts avoids the first.

**Cause, by reading.** Once any pipe must be compared, `Pipes::compare` reads all of them through before the node starts, since one program may be writing to all. The unsaved ones go to a spool, and nothing tells the running team to wait.
In the third case, the stopwatch of the client's outer loop runs on while its inner one hears that the job is advancing.

**Fix.** None has been tried. The node should start beside the comparison, and submit an unsaved pipe as it is read, as a node that has lost its folder already does. A client should have one stopwatch.

**Test.** The three scripts on pipes in `tests/known/peers`, which are expected to fail.
