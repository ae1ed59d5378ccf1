# A node with a pipe can give up after a firewall has forgotten all connections (open)

**Found by.** [The audit](../audit-after-the-second-fixes.md).

**How it showed.** In two of five runs of one schedule, on a crowded machine with a pause limit of 20 s, that node exited with 75 although the others had a new team. The same command
resumed the job. With the default limit, four of four held.

**Cause.** By reading, its client waits out each dead connection in turn, and those waits count against the limit together with the time without a leader.

**What was tried.** Nothing yet.

**Test.** [Its script](../../tests/known/histories/pipe-gives-up-after-a-firewall-forgets-all-connections.sh) is expected to fail now and then. It plays that fault, but passed in the 15 runs that were tried.
