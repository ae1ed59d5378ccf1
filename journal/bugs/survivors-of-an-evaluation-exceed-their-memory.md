# The survivors of an evaluation exceeded their memory

**Found by.** An independent tester of recovery, a model.

**How it showed.** Eight hosts evaluated 200 Mb, each in 77M, and six were preempted. The other two took up to 98M.

**Cause.** There were two. Each bucket had a write buffer of at least 4 KiB, however small the pool. And the sample for the plan remembered every record of four million bases,
in tables outside the pool. A whole team gives each thread fewer bases than that. So the loss of hosts only revealed it: one node with one thread took 66M of 55M for 36 Mb of reads at k=19.
The first guess, that the fault lay in counting the peers and not the present team, was wrong. A debugger showed the stack at the peak.

**Fix.** Buckets that are too many now [spill in groups](../../crates/pool/src/buckets/groups.rs), which alone gave 90M. A window of the sample ends after 200,000 records. The case then takes 74M of its 77M.

**Test.** `the_survivors_of_an_evaluation_keep_within_the_least_memory`, `the_sample_for_the_plan_keeps_within_the_least_memory`, `more_buckets_than_the_pool_has_write_buffers_for_keep_their_records_and_the_limit`.

**Cost.** Grouped records are written twice. A plan may be made of shorter windows, as it is with more threads. No count depends on it.
