# A job with `--serve` on two hosts could fail when the second was lost

**Found by.** A tester of [the fix for a host that had missed `stop`](host-that-missed-the-stop-serves-on-alone.md), which had caused it.

**How it showed.** The second host had two nodes of three, and was lost. The first gave up for want of a leader. It did so too if
the second had most voters and fell silent.

**Cause.** A tie of two hosts went to the one with more members. And no group was founded while most voters were silent.

**Fix.** In a job that serves lookups, a tie goes to the first host. Groups are founded as in any other job, since it is the
rule of succession that keeps a second team from serving.

**Test.** `a_job_that_serves_outlives_the_second_of_two_hosts`, with five layouts. Without the fix some of them find no leader.
