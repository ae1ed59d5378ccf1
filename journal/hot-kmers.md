# Hot k-mers

## The failure, and each remedy

Figures are the busiest owner over the mean, as bytes received / inserts, at k=31 on 100 Mb at 40x. The owners were in
one process, and shards were placed greedily by weight. The bars are 1.25 with 64 owners and 2 with 1,000. The solid
k-mers had the same checksum with and without each remedy.

| The yardstick's `skew` | 64 owners | 1,000 owners | Slowest shard, of 1,024 |
|---|---|---|---|
| No remedy | 2.78 / 2.26 | 30.0 / 21.6 | 2.1 s |
| Weigh | 2.06 / 1.59 | 29.4 / 20.9 | 1.6 s |
| Weigh, combine | 1.05 / 1.91 | 4.98 / 19.4 | 2.3 s |
| Weigh, combine, split | 1.02 / 1.03 | 1.14 / 1.34 | 0.05 s |

The yardstick's own figure of 263 is for another hash, and I did not reproduce it.

| The yardstick's `wheat`, altered | 64, off | 64, on | 1,000, off | 1,000, on |
|---|---|---|---|---|
| As it is | | | 4.11 / 8.51 | 1.07 / 1.18 |
| 80% of reads are copies of 20 | 1.99 / 1.71 | 1.03 / 1.04 | 10.0 / 6.86 | 1.29 / 1.23 |
| 0.5% of reads are one motif among random bases | 1.27 / 1.72 | 1.01 / 1.03 | 4.09 / 11.9 | 1.07 / 1.25 |
| Sorted by position | 1.29 / 1.16 | 1.03 / 1.02 | 4.22 / 2.43 | 1.04 / 1.18 |

The simulator's profiles, which I had not looked at while tuning, with all remedies on
(`cargo run --release -p thresh-table --example measure -- motif --owners 1000`):

| Profile | 64 owners, seed 2 | 1,000 owners, seed 1 | Bytes a k-mer, 1,000 owners |
|---|---|---|---|
| `skew` | 1.02 / 1.04 | 1.18 / 1.29 | 1.10 |
| `hot` | 1.07 / 1.05 | 1.37 / 1.27 | 0.88 |
| `motif` | 1.01 / 1.02 | 1.12 / 1.17 | **1.93** |
| `sorted` | 1.02 / 1.04 | | |

## What I got wrong

- **I expected satellites to be the worst.** Combining disposes of those. The worst is the adapter: reads that run into
  it join its minimizers to ever new genomic sequence, so nothing combines. Even in `wheat` one partition held 448,000
  solid k-mers and its shard took 0.9 s, a long tail on 8 nodes whose loads looked even. So a slot above a thousandth of
  the job is split however few nodes there are. The slowest shard then takes 0.1 s.
- **Splitting by junction did not tame poly-G.** One owner of 1,000 kept 1.73 times the mean. A homopolymer is a single
  junction, and it was sent a record of every length with every pair of flanks. Pieces of two k-mers brought that to 1.14.
- **Bytes are not work.** A record that is really distinct costs about four times the average in inserts. Slots of records
  that the sample saw only once are therefore split at half the weight of others.

## What it costs

A split junction travels alone, at about ten times the bytes. That is why `motif` misses the bar of 1.4 bytes. A second
minimizer would keep runs together, but near a motif or a repeat it too would often be shared; I did not build it.

Senders pay for combining and splitting even when they rescan for a few shards, since a split junction may go anywhere.

In a small job nothing under two million k-mers is split for its own sake. With 64 owners and a genome of 2 or 10 Mb,
`motif` leaves inserts at 1.4 to 1.5 times the mean.
