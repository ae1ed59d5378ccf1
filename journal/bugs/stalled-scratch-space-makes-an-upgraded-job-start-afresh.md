# Scratch space that stalled made an upgraded job forget its reads

**Found by.** An independent tester of the operator's tools, a model. It came of the fix that gives up a hung backup.

**How it showed.** `4d8eec97` had closed a stream in the scratch space of `srun`. That stalled for a few seconds as the job was resumed, which then started afresh, took other reads, and succeeded.

**Cause.** A task took the lack of an answer for the lack of a folder.

**Fix.** It does without an answer only if the job that OUT records has folders there: one for each node, if an earlier release has begun it. Otherwise it waits for the pause limit, and exits with 75.

**Test.** `scratch_space_that_hangs_is_not_taken_for_empty_if_the_release_has_saved_reads_there`.

**Cost.** An upgraded job is not resumed while that space hangs.
