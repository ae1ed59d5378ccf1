# Knowing a source by its reads

**The problem.** Text files are known by their first four records. A pipe shows none beforehand, and BAM and CRAM were known by compressed bytes.

| Option | Why, or why not |
|---|---|
| Decode the first records of BAM and CRAM | CRAM needs its reference for that, which may have to be unpacked, and up to 600 MB for one container, in every node before its memory is checked. It also misses another order |
| Compare a sample of the reads, chosen by their hashes | Deep lanes of a small genome or of an amplicon share most of their reads |
| Compare sums over subsets of the sources | There are too many subsets, and a pipe with one read more passes |
| **Compare sums of whole sources, and search for each one's first reads in a row** | The first sees any order, and the second any addition |

Only the last was built, in [`repeats.rs`](../crates/cluster/src/job/ingest/repeats.rs). A row is the first 32 bases of 16 reads, which must all differ. With 8,
an amplicon of 8 haplotypes would match once in 17 million places. With 16 the worst case is once in 10^19.

## What stays unseen

- A part of another source that is shuffled. It looks like another lane of the same library.
- A differing copy whose host dies before it is compared. The survivors see the same as if it had been equal, and give the result of their own copy.
- A plain pipe whose producer dies between two records. Its bytes and its end are those of a shorter sample.
