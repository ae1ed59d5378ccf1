# Two files that share a later lane counted it twice (open in part)

**Found by.** An independent tester of the formats, a model.

**How it showed.** One peer named lanes A and C in one file, and another B and C. The job counted C twice, with exit 0.

**Cause.** Each source was known only by its first reads.

**Fix.** [Rows of reads are sampled](../knowing-a-source-by-its-reads.md#a-common-stretch) from the whole of each source, on one host too. Two sources with a row in common are refused.

**Test.** `files_of_two_hosts_that_end_with_the_same_lane_are_refused`.

**Cost.** A hash for each read, in the pass that looks for parts.

**What is left.** A common lane goes unseen if it is in another order and [has hardly any duplicates](../knowing-a-source-by-its-reads.md#a-shuffled-common-lane), is of long reads, or has under about a 400th of the job's reads. Batches have no names, and sound lanes of a deep molecule share
most of their reads too. Rows of long or sorted reads were tried, and refused sound inputs.
