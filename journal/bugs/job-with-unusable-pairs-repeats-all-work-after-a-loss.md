# A job with unusable pairs repeated all work after a loss

**Found by.** An independent tester of recovery, a model.

**How it showed.** A host was lost during publishing, and the reads were counted again at four k.

**Cause.** The verdict was not saved. The graph for pairs was built again, and its checkpoint replaced the finished one.

**Fix.** The verdict is saved as a summary.

**Test.** `kept_state_remembers_that_the_pairs_are_unusable`, which fails with `4d8eec97`.

**Cost.** One small file.

**Still open.** A fault while a corrected guess builds its graph still repeats the first graph.
