# Error k-mers

## The problem

At k=31, 116 million of the 169 million distinct k-mers of `wheat` at 100 Mb are singletons. They must not take resident
memory, yet a lookup must answer 1 for them and 0 for a k-mer never seen, and rescue walks on them.

## The decision

A Bloom filter would make the first sighting inexact, so there is none. A partition is counted alone, in a table of about
ten thousand k-mers that is then reused, and only solid k-mers leave it. A pile's size follows the reads, not their errors.

When lookups are wanted, a shard keeps its solid k-mers and its *distinct super-k-mers* with their weights, in memory
while the budget lasts and on disk after that. Any other count is recomputed from those.

| `wheat` 100 Mb | k=31 | k=127 |
|---|---|---|
| Kept | 1,513 MB | 4,055 MB |
| Kept, once every partition has been asked and indexed | 2,358 MB | 5,008 MB |
| Finding a k-mer's owner | 70 ns | 300 ns |
| Lookup of k-mers from reads, in batches of 2,000 to 4,000 a shard | 270 ns (97% solid) | 810 ns (80% solid) |
| The same with one base changed | 650 ns (27% solid) | 730 ns (5% solid) |
| The eight k-mers around a junction, one at a time, at k-mers seen under 10 times | 2.7 to 6 µs | 2.1 to 5.2 µs |
| A second pass with a higher threshold, for `--min-count auto` | 0.4 s | 1.2 s |

One thread, on a busy machine. Indexes are built at the first question, so a job that asks none pays nothing for them.

## Why the records are not indexed by minimizer

That was the plan. But the copies of a transposon share their minimizers, and a split partition has none to speak of.
They are indexed by *anchors*, junctions less seven bases, of which every eighth is filed. Anchors inside an adapter or a
satellite are still crowded: over junctions drawn from all reads, hot ones included, the first version took 17 to 20 µs.
