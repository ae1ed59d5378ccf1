# A very long gap exceeded the memory

**Found by.** An independent tester of the memory, a model.

**How it showed.** Reads that span 700 kb of a microsatellite took a node far past its least memory.

**Cause.** An alignment keeps all of its waves, outside the pool.

**Fix.** No gap of over 100 kb is filled. The node now takes 48M of 55M.

**Test.** `the_work_on_a_gap_is_bounded_in_length_and_in_depth`, which fails with `4d8eec97`.

**Cost.** Ultra-long reads make no join across more than that. Aligning in windows would allow it, but the votes grow with the gap too.
