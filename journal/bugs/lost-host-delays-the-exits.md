# A lost host delayed the exits of the voters by a second

**Found by.** Traces of 64 hosts, of which one was frozen.

**How it showed.** The voters exited 1.0 s after all others, in a job of about 28 s.

**Cause.** They gave every absent node a second to answer the news of the success, and lingered for as long in case it asked.

**Fix.** The leader says which absent nodes it does not hear. Those get 0.25 s, and a job without clients does not linger for them. A node on standby gets as long as a member.
Not telling them at all would save the rest, but would miss a node that has just come back, or that runs in another group.

**Test.** `a_silent_host_hardly_delays_the_exits_of_the_others`. In 200 fresh seeds, the last exit came 0.25 to 0.28 s after the success.

**Cost.** A host that returns in those 0.75 s now [misses the end](cut-off-node-asks-for-a-retry-that-cannot-work.md), as a later one always did.
