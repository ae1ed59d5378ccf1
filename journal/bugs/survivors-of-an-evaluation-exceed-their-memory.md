# The survivors of an evaluation exceed their memory (open)

**Found by.** An independent tester of recovery, a model.

**How it showed.** Eight hosts evaluated 200 Mb, each in 77M, and six were preempted. The other two took up to 98M.

**Cause.** By reading, what cannot spill grows with a node's share of the assembly, but the least memory goes by the number of peers, and not by the present team.

**What was tried.** Each bucket had a write buffer of at least 4 KiB, however small the pool. Buckets that are too many for that now [spill in groups](../../crates/pool/src/groups.rs), which writes their records twice.
The case then took 90M. Two of eight peers with 68M each were sampled twice a second: they stayed within that while comparing, but peaked at 80M early in the scatter. The cause of that peak was not found.

**Test.** [The script](../../tests/known/recovery/survivors-of-an-evaluation-exceed-their-memory.py) is expected to fail. The groups have `more_buckets_than_the_pool_has_write_buffers_for_keep_their_records_and_the_limit`.
