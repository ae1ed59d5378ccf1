# Knowing a source by its reads

**The problem.** Text files are known by their first four records. A pipe shows none beforehand, and BAM and CRAM were known by compressed bytes.

| Option | Why, or why not |
|---|---|
| Decode the first records of BAM and CRAM | CRAM needs its reference for that, which may have to be unpacked, and up to 600 MB for one container, in every node before its memory is checked. It also misses another order |
| Compare a sample of the reads, chosen by their hashes | Deep lanes of a small genome or of an amplicon share most of their reads |
| Compare sums over subsets of the sources | There are too many subsets, and a pipe with one read more passes |
| **Compare sums of whole sources, and search for each one's first reads in a row** | The first sees any order, and the second any addition |

The last was built, in [`repeats.rs`](../crates/cluster/src/job/ingest/repeats.rs). A row is the first 32 bases of 16 reads, which must all differ. With 8,
an amplicon of 8 haplotypes would match once in 17 million places. With 16 the worst case is once in 10^19.

## Parts

A shuffled part has neither sign, so a sample of the reads is [compared after all](../crates/cluster/src/job/ingest/parts.rs), with their counts. Let a lane have each possible read m times on average.
A read of an independent lane is then absent from it with the chance e^-m, and is in it just once with the chance m e^-m. So none of 256 is absent only if m is over about 5, and 64 are there just once only if m is under about 3.
By this arithmetic both hold once in 10^10 at the worst depth, for reads without errors. Errors make it rarer still.

## A common stretch

Two joined files may share one lane, and neither be a part of the other. Shared reads alone prove nothing, but 16 different ones in the same order do.
About 4,096 [rows](../crates/cluster/src/job/ingest/rows.rs) of a job are chosen by a hash of their content, so two sources choose the same ones in a common stretch, and one pass finds them.
Rows from fixed places of each source would need a second pass, and a search at every read.

The order must be by chance. An independent tester, a model, had the first version refuse two sorted lanes without duplicates, whose plastid had one read at each place, and the genes of two haplotypes.
So a row counts only if its reads have at most 301 bases, and none begins within another: `lanes_with_a_read_at_each_place_and_the_genes_of_two_haplotypes_are_not_taken_to_share_reads`.

## What stays unseen

- A common stretch of under about a 400th of the job's reads, one of longer reads, and one in another order, unless it is all of one source.
- A part of under 64 reads, one whose reads were trimmed, and one of a lane that has nearly every read several times.
- [A differing copy whose host dies](bugs/differing-copy-passes-if-its-host-is-lost.md) before it is compared.
