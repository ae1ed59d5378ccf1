# A thousand doubtful lanes exceeded `--memory`

**Found by.** An independent tester of sizes and limits, a model.

**How it showed.** 1,000 lanes of mate pairs among READS took 106M of 60M.

**Cause.** All their histograms were held at once, outside the pool. Besides, the least memory allowed 8 KiB for an input.

**Fix.** They are measured 48 at a time, which left 62M of 60M. The exact sizes that were kept of each lane were blamed for the rest, wrongly: keeping only the bars for the report changed nothing in that sample.
With 100, 1,000 and 2,000 lanes a node took 48M, 61M and 76M, which is 15 KiB a lane. The least memory now allows 18.

**Test.** `two_thousand_lanes_of_mate_pairs_keep_within_the_least_memory`.

**Cost.** The contigs are indexed once for every 48 such lanes. A thousand inputs need 10M more on each node.
