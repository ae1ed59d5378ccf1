# A late rack let batches be acknowledged in one rack

**Found by.** An independent tester of jobs under Slurm, a model.

**How it showed.** The two tasks of one rack started late, and a whole stream was acknowledged in the other.

**Cause.** All late tasks share one address, so they counted as one host, for whose rack no stream waits.

**Fix.** Each late task counts as a host.

**Test.** `late_tasks_may_be_a_second_rack_though_they_share_an_address` fails without the fix.

**Cost.** Where racks are named, a stream waits for two or more late tasks even if they turn out to be in the same rack.
