# A disk that failed as its node started gave exit code 1

**Found by.** The checker of recorded histories, in seed 615.

**How it showed.** Reading the manifest gave EIO, and the node exited with 1 and not 75.

**Cause.** The message was wrapped in a new error, which had lost the system's number.

**Fix.** The error keeps its cause.

**Test.** `a_node_whose_disk_fails_as_it_starts_asks_for_a_retry` gets 1 without the fix.

**Cost.** None.
