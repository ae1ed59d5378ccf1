# A shuffled part of a file counts twice (open)

**Found by.** The developer of the readers, a model.

**How it showed.** One peer named 10,000 reads, and another a random half of them in another order. The job counted 15,000, with exit 0.

**Cause.** Repeats are found by the sums of whole sources, and by their first reads in a row.

**What was tried.** Nothing was built. [Comparing a sample of the reads](../knowing-a-source-by-its-reads.md) would refuse deep lanes of a small genome, which share most of theirs.

**Test.** [The script](../../tests/known/hosts/shuffled-part-of-a-file-counts-twice.py) is expected to fail.
