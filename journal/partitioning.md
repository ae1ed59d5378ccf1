# Partitioning by junction

## The problem

The first sketch sends a k-mer to the owner of its own minimizer. That owner can count it, but cannot tell whether it
lies on an unbranched path: the other k-mers at either of its ends may have other minimizers. Every end would need a
question to another node before anything could be compacted.

## The decision

Partition the *junctions*, the (k-1)-mers, and send each partition every k-mer that touches one of its own. A record is a
run of junctions with one base more on each side. The partition then knows every branch at its junctions, and is
compacted while it is still in the cache. The price is that a k-mer between two partitions is counted in both: about one
in ten at k=31. I did not build partitioning by k-mer. The yardstick's bare counter, which does that, sends 3.7 GB for
`wheat` at 100 Mb; we send 3.8 GB.

Runs end where the *partition* changes, not the minimizer. That is why no k-mer arrives twice in one partition, and why
`foreign` is exact, with no check at the owner.

## Sizes

All follow from k, the number of k-mers and the number of nodes (`crates/table/src/layout.rs`). Senders sort by *shard*;
a byte in the record names the partition. Short minimizers make long runs, so m is the shortest that leaves about one
common minimizer for two partitions. On the yardstick's `wheat` at 100 Mb, with the remedies for hot k-mers on:

| k | Laid out for | m | Shards | Bytes a k-mer |
|---|---|---|---|---|
| 31 | 8 owners | 10 | 512 | 1.18 |
| 31 | 1,000 owners | 10 | 16,384 | 1.22 |
| 31 | 16 Gb on 400 owners | 13 | 16,384 | 1.33 |
| 63 | 8 owners | 11 | 512 | 1.15 |
| 127 | 8 owners | 11 | 256 | 2.23 |

That is under a random order of minimizers. Up to k=31 [a sparser one](sparser-minimizers.md) now saves up to a tenth.
The bar is 1.4 at k=31. With 1,000 owners the merged sample, then of three sums a slot, was 83 kB on the wire and the plan 49 kB.

Shard size has an optimum: counting took 8.6, 7.9, 7.2 and 8.2 s with 2,048, 1,024, 512 and 256 shards (quiet times, as
defined in [table-kernels.md](table-kernels.md)). Partition size hardly matters: from 50,000 to 200,000 k-mers it moved
the time by 1%.
