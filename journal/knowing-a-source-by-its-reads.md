# Knowing a source by its reads

**The problem.** Text files are known by their first four records. A pipe shows none beforehand, and BAM and CRAM were known by compressed bytes.

| Option | Why, or why not |
|---|---|
| Decode the first records of BAM and CRAM | CRAM needs its reference for that, which may have to be unpacked, and up to 600 MB for one container, in every node before its memory is checked. It also misses another order |
| Compare a sample of the reads, chosen by their hashes | Deep lanes of a small genome or of an amplicon share most of their reads |
| Compare sums over subsets of the sources | There are too many subsets, and a pipe with one read more passes |
| **Compare sums of whole sources, and search for each one's first reads in a row** | The first sees any order, and the second any addition |

The last was built, in what is now [`overlaps`](../crates/cluster/src/job/ingest/overlaps/mod.rs). A row is the first 32 bases of 16 reads, which must all differ. With 8,
an amplicon of 8 haplotypes would match once in 17 million places. With 16 the worst case is once in 10^19.

## Parts

A shuffled part has neither sign, so a sample of the reads is [compared after all](../crates/cluster/src/job/ingest/overlaps/probes.rs), with their counts. Let a lane have each possible read m times on average.
A read of an independent lane is then absent from it with the chance e^-m, and is in it just once with the chance m e^-m. So none of 256 is absent only if m is over about 5, and 64 are there just once only if m is under about 3.
By this arithmetic both hold once in 10^10 at the worst depth, for reads without errors. Errors make it rarer still.

## A common stretch

Two joined files may share one lane, and neither be a part of the other. Shared reads alone prove nothing, but 16 different ones in the same order do.
About 4,096 [rows](../crates/reads/src/sketch.rs) of a job are chosen by a hash of their content, so two sources choose the same ones in a common stretch, and one pass finds them.
Rows from fixed places of each source would need a second pass, and a search at every read.

The order must be by chance. An independent tester, a model, had the first version refuse two sorted lanes without duplicates, whose plastid had one read at each place, and the genes of two haplotypes.
So a row counts only if its reads have at most 301 bases, and none begins within another: `lanes_with_a_read_at_each_place_and_the_genes_of_two_haplotypes_are_not_taken_to_share_reads`.

## A shuffled common lane

Batches have no names, so a common lane in another order shows only in how the copies of a fragment, which is a pair or a single read, are split between two sources.

| Sign | Why, or why not |
|---|---|
| More fragments in both than each has twice | Lanes of one library whose duplicates were removed one by one have none twice, and many in both. That is a usual pipeline |
| The same, if each has some twice | Unmapped reads keep their duplicates, and a file may join several such lanes |
| The same by reads instead of pairs | Removing duplicate pairs leaves reads that are equal by chance |
| **That, and far more fragments split two and two than three and one** | Independent lanes give 3 to 4, whatever was removed from a part of them. A common lane brings its own duplicates to both |

The limits are 12 of two and two, and 4 more for each of three and one. By the binomial law, lanes that were partly freed of duplicates pass them at most once in about 10,000 times, and must then show the first sign too.
Single reads count only where their order is by chance, since a sorted plastid without duplicates has its inverted repeat twice in each lane.
Only ordinary lanes are judged so. The sign first refused two libraries of mate pairs that `thresh simulate` had made with one seed, and rightly, since 24% of their pairs were the same. But such commands are in use.

## One pass, and mostly none

At `a0476b4d` each member held the counts of 4,096 couples at a time. So 240 lanes took 14 steps and 6 s of the full job, with most hosts idle, and every epoch did it again.

| Option | Why, or why not |
|---|---|
| One pass over all saved batches | It is linear, but reads all batches back. That took 0.2 s on the median host, and takes 100 s where 50 GB lie on one disk |
| Only a sample by hash, taken while parsing | It cannot find 200 shuffled reads among billions, which the probes did |
| Save the sketches in the segments | It needs a new format, and a second way for old state |
| **The store sketches each first replica as it lists it, and a pass is made only in doubt** | Files, streams and the state of any release take one way. A batch whose first replica is lost is read back |

A source can be a part of another only if its first batch is. So if no other source has all of that batch's 16 or so samples, the probes would find nothing, and every refusal stays.
Each sample goes to the owner of its digest, and a source's candidates are intersected on the way up. A member that has seen a verdict tells later teams.

The one refusal that is given up: a probe that over 64 sources have counts as found, but not as found once.

These are single runs on a busy machine, and both jobs are small enough to get the close look. The sketches take 2.5% of ingest's CPU time. A job of the full size, which should need no pass, has not been run.

| Job | Steps of the search | Its cost |
|---|---|---|
| 2.4 Gbases in 1,024 lanes on 32 hosts of a fifth of a core | 3, where there were 256 | 5 CPU s and 1.2 s, with three quarters of the hosts busy |
| 0.2 Gbases in 16,000 files on three nodes | 3 | 1.5 s |

## What stays unseen

- A common stretch of under about a 400th of the job's reads, one of longer reads, and one in another order that is not all of one source and has too few duplicates, or over about a tenth.
- A part of under 64 reads, one whose reads were trimmed, and one of a lane that has nearly every read several times.
- [A differing copy whose host dies](bugs/differing-copy-passes-if-its-host-is-lost.md) before it is compared.
