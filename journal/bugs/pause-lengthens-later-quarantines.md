# A few seconds of full disks kept a sound node out for minutes

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9002680, all three disks were full for the first 6 s. Later one was full for a moment again, and its node was left out for 80 s. Meanwhile
another disk became slow, and its host could not be left out for want of a second node. It cost only time.

**Cause.** Each stay in quarantine is twice as long as the last. But a paused job takes its nodes back every second, and each of those tries counted.

**Fix.** Only a stay that has lasted to its end doubles the next.

**Test.** `stays_that_were_cut_short_do_not_lengthen_the_next`. `seeds_that_once_met_trouble_after_a_full_disk_pass` has the seed, which fails without the fix.

**Changed tests.** The unit test of a hopeless node now lets each of its ten stays end before the next begins.

**Cost.** The record of each node in quarantine has one more number.

**Independent check.** After all three disks had been full for 10 s, a host that was then cut off for 6 s was a member again 12 s after the
repair, and the contigs were right. The changed unit test keeps its limits, and the old one demanded the very doubling that was the bug.
