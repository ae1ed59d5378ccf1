# Counting and compacting in stretches

**Above k=32, counting and compaction take 0.6 of the time that they did in one thread and [0.65 to 0.75 on 32 cores](heap-of-pages.md#with-ample-memory-and-in-one-large-node), and the table keeps a third of the bytes for the walks.** They are still
about three times their floor. The contigs are the same bytes.

## Why a thin sample costs so much

Inbred `plant` at 100 Mb and 13x has 1.35 Gbases. At k=59 that is 41 million super-k-mers, 142 million distinct k-mers and 71 million solid ones.
Occurrences were cheap already, since overlaps were counted in runs. But each solid k-mer was then spelt on both strands, digested, hashed at both
junctions and walked over, which took nearly half of the phase. That work follows the genome, so each Gbase has three times as much of it at 13x as at 40x.
So does the table that was kept for the walks that bridge gaps. It had every distinct k-mer, and when it had spilled it was read and indexed again at each hop.

## The design

- **The runs are filed by junction, not by k-mer,** and a run ends at any junction that is known. Two runs can then share a junction only where one
  of them ends, and that is noted when it happens. So the table knows every possible fork without looking at a k-mer again, and hands over
  4.7 million stretches for 71 million k-mers. Filed by k-mer, it would miss two paths that cross in one junction.
- **Counts are read out as levels and bits.** Only the checksum still visits each solid k-mer, sixteen at a time.
- **Errors that no walk can use are dropped at once.** The same notes show which rare stretches touch nothing and end blindly. Solid k-mers are kept only
  beside the rare ones that stay. That leaves about 65 MB for about 200, which stay in memory with a high priority.
- **Records are sorted by partition first,** and merged in a direct-mapped table as they are counted. The table for a whole shard lay outside the cache.

## What each change gains

CPU seconds for counting and compaction in one thread, scaled up from a quarter or an eighth of the shards. The machine was busy and one binary varied by
a third, so only figures in one row can be compared. Those marked * shared one core at the same time, and agree within 5%.

| Change | 13x, k=59: without, with | `plant` 25 Mb at 40x, k=85 |
|---|---|---|
| Stretches, in compaction alone | 2.2, 0.42 | 0.76, 0.31 |
| Merging as records are counted, with tighter loops | 4.4, 4.2 | 4.0, 3.3 |
| A minimizer of two more bases, for 1.7% more bytes | 4.6, 4.3 | 3.6, 2.7 |
| Two more again, not kept* | 4.1, 3.9 | 2.9, 3.0 |
| Whole super-k-mers before those that a read's end has cut* | 4.3, 4.1 | 3.0, 2.9 |
| Prefetching the buckets of the next run* | 4.4, 4.1 | 3.2, 2.9 |
| Tables 1.5 or 3 times the need instead of 2, not kept* | 4.1, 4.0 or 4.2 | 2.9, 2.8 or 2.8 |
| **All*** | **6.3, 4.1** | **4.7, 2.9** |

At k=47 and 40x the gain is a tenth or less, since few k-mers are solid and merging the whole shard had paid there. Passing over vectors without a junction
takes 8% off cutting.

On 32 quiet cores, with 1 Gb at 13x in `--memory 4G` and `-k 59`, three runs each in turn. These include [the heap of pages](heap-of-pages.md).

| CPU seconds | Before | After |
|---|---|---|
| Count | 108, 95, 91 | 64, 59, 64 |
| Link and join, which have the walks | 70, 64, 63 | 41, 38, 38 |

## What is left

Of 3.8 s at 13x, entering new runs takes 0.8, looking up records 0.8, merging 0.45, sorting 0.5, the checksum 0.25, and levels, tally and the choice for the walks 0.6.
No part is over a quarter. The loops are bound by their instructions, about 170 for a look-up and 15 for a new junction. At 2 ns for each distinct k-mer
and 15 for each record and stretch, the floor is about 1.2 s.

| Not built | Why |
|---|---|
| Aligning records at their minimizer, so that no junction is hashed | By counting instructions it saves at most a third of entering and looking up. Ties, split slots and the copies of a repeat would each need a second way |
| Sparser minimizers for a large k | No forward scheme gets under 2/k, and a random order has 2/(k-m+1). At k=85 that bounds the saving at 9% of the scatter's 0.57 bytes a base. More needs records that are not super-k-mers |
| Bit masks for the minimizer of a split record | Built, and no faster: 2.45 s against 2.34 |

## A few huge families

Inbred `plant` at 13x with five transposon families, `-k 59`, on 8 nodes of one thread, once each on a busy machine.

| | CPU s a Gbase | Scatter, user time | Count | Busiest owner over the mean: inserts, bytes, time of counting |
|---|---|---|---|---|
| 50 Mb | 32.2 | 1.9 | 4.2 | 1.02, 1.01, 1.15 |
| 500 Mb | 28.4 | 2.9 | 4.1 | 1.02, 1.01, 1.09 |

Only the scatter grows, because more slots are split. The limit for that is a share of the job from 2 billion k-mers on, so it should grow no further.

## Evaluating and querying

Both count at a small k, so stretches do nothing for them. These are three runs each in turn, on 2 nodes of 4 threads of a busy machine. The new build had no LTO. The answers were the same.

| | `4f0f696` | Now |
|---|---|---|
| `evaluate`, 100 Mb at 13x, CPU s | 34.0, 30.9, 31.3 | 32.9, 31.1, 30.3 |
| Of that, comparing | 12.9, 12.9, 13.7 | 13.2, 13.2, 12.4 |
| Of that, counting | 3.8, 4.0, 4.0 | 5.6, 5.2, 4.6 |
| `query` of 10 million 31-mers, wall s | 10.0, 9.0, 9.6 | 7.4, 7.5, 7.2 |
| Its client, CPU s | 3.5, 3.4, 3.8 | 2.2, 2.4, 2.1 |

**So `evaluate` is no faster than it was.** Looking the solid k-mers up among the assembly's, and not the other way round, took a tenth off comparing, which only pays for [the test for errors](evaluating-by-one-test.md).
Comparing still costs 130 ns for each k-mer of the assembly, half of it in two passes through a hash map and in locating. A query now rolls its k-mers and spells them a word at a time. It still waits for one batch after another.

## What I got wrong

- **A single rare k-mer between two partitions cannot be dropped.** A walk takes it in the other partition, and so gets to its blind end. If one solid k-mer
  there had been kept for another reason, the walk saw a dead end and made a false bridge. The first test walked only from dead ends, and passed; the checksum of a whole job did not.
  The test now also walks from wherever a walk can come into a partition.
- **A slot first named a run and a place in it,** which left four bits of tag in a partition of millions. False matches then cut the runs short, and more runs took
  more bits. A slot now has the junction's number, and the run is found by rank. That costs 2% in ordinary partitions, and halves the time in those of 9 million junctions.
