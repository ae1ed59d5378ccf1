# A node that came back paused the host that was assembling alone

**Found by.** A tester of the fixes.

**How it showed.** A serving job with a closed stream lost the first of its two hosts, and the second assembled alone. One of the first host's two nodes came
back. The job was then called paused although its team was at work, and failed at the pause limit without contigs.

**Cause.** [An earlier fix](second-host-on-standby-never-gets-its-copies-back.md) made that node worth admitting. No team may have it while the other node is unheard, and the leader took
the reason against the new team for a reason to pause the present one.

**Fix.** A sound team that wants nothing goes on as it is, if it may not take in a newcomer. That holds whatever has made the newcomer worth admitting.

**Test.** The simulator's `the_second_of_two_hosts_publishes_alone_though_a_part_of_the_first_returns`. Without the fix the job pauses before it has published.

**Independent check.** The original case now gives its contigs. By reading only beyond that: the team goes on in just the state in which it
would without a newcomer, and no new team is allowed.
