# Two files that share a later lane counted it twice

**Found by.** An independent tester of the formats, a model.

**How it showed.** One peer named lanes A and C in one file, and another B and C. The job counted C twice, with exit 0.

**Cause.** Each source was known only by its first reads.

**Fix.** [Rows of reads are sampled](../knowing-a-source-by-its-reads.md#a-common-stretch) from the whole of each source, on one host too. Two sources with a row in common are refused.

**Test.** `files_of_two_hosts_that_end_with_the_same_lane_are_refused`.

**Cost.** A hash for each read, in the pass that looks for parts.
