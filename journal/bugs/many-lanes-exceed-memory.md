# A thousand doubtful lanes exceed `--memory` (open)

**Found by.** An independent tester of sizes and limits, a model.

**How it showed.** 1,000 lanes of mate pairs among READS took 106M of 60M.

**Cause.** All their histograms were held at once, outside the pool.

**Fix.** They are measured 48 at a time. That sample still takes 62M of 60M, which was not traced.

**Test.** Only the finder's script.

**Cost.** The contigs are indexed once for every 48 such lanes.
