# Two processes could draw the same random number

**Found by.** An independent tester of Slurm, a model.

**How it showed.** Once, one of ten tasks died at its start, since the random name of its draft was taken. That was not repeated.

**Cause.** `fastrand` is seeded by the clock and the id of the thread, which tasks that start together may share. This is inferred. The ids of jobs and incarnations had the same source.

**Fix.** All ids and unique names come from the system, by `unique_number`.

**Test.** The lint refuses `fastrand::u64` outside of tests. No test shows the collision.

**Cost.** One system call for each number.
