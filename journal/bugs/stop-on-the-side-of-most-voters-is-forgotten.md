# `stop` exited with 0 on the side of most voters, and most of the team went on

**Found by.** A tester of [the fix for a stop that was forgotten](stop-is-acknowledged-and-forgotten.md).

**How it showed.** A firewall parted three voters from the other four hosts, which went on. `stop` succeeded among the three, and
the four still answered lookups, or took a stream's reads and published.

**Cause.** A stop was acknowledged once Raft had committed it. But most voters need not be most of the team.

**Fix.** It is acknowledged once the processes that have heard of it are enough to go on by the rule of succession, so that the
others are not. The job's end waits for that, for as long as a link may be silent. After that this side ends all the same, and
`stop` fails and names the nodes that may be going on.

**Test.** `a_stop_that_reaches_most_voters_but_not_most_of_the_team_fails`, both before and after the leader has missed the
others. Without the fix the client succeeds.

**Cost.** A stop takes one more heartbeat. If most of the team is dead it takes some seconds and exits with 1, though it has ended the job.

**Independent check.** The leader of five nodes was killed around the moment of `stop` in six runs, and nobody answered a lookup afterwards,
nor in three runs in which a partition was mended around that moment. On the second of two hosts, `stop` failed each time that it was
repeated, and named the first. By reading, the test of a leader that has just been cut off is as strict as before, since it only waits until
its signals have taken effect.
