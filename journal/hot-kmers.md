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

## Splitting in runs

In the tables above a split junction travelled alone, at about ten times the bytes, so `motif` missed the bar of 1.4. Now
it goes by a *core* that its neighbours share: all but a few of its bases, starting at the minimizer's position modulo the
length of a run (`split.rs`). Unlike a second minimizer, that gives runs of exactly that length, and no core is favoured.
Ranking hot m-mers last would have put a look-up into the scan of every base. I built neither of those.

One length of run does not suit all. With 1,000 owners, as bytes a k-mer, and the busiest owner's bytes:

| Junctions in a run | `motif`, 50 Mb | `wheat`, 50 Mb | `skew`, 50 Mb | `hot`, 100 Mb |
|---|---|---|---|---|
| 1 | 2.49, 1.26 | 1.77, 1.27 | 1.51, 1.29 | 0.87, 1.48 |
| 3 | 1.41, 1.61 | 1.18, 1.24 | 0.94, 1.47 | 0.50, **2.96** |
| 5 | 1.33, 1.88 | 1.18, **2.05** | 0.93, **3.48** | |

All the variants of a repeat or an adapter that share a core go to one owner, and each free base makes four times as
many. I nearly kept runs of three for all, before I tried `hot`. So the sample decides for each slot: a repeat is split
junction by junction as before, distinct sequence in threes, and in fives if it is a hundredth of the job. (The first row
also had the coarser slots that are described next, which is why its `wheat` and `skew` are dear.)

With 64 owners and 2 Mb, `motif` had left inserts at 1.5 times the mean. The motif was not to blame: plain `wheat` did the
same. With 16 slots for each owner, a slot of distinct records could not be told from an ordinary one. A small job now has
up to 256 for each, and such a slot is split at a fifth of the weight.

| On a fresh seed | Owners | Bytes a k-mer | Busiest owner, bytes / inserts | Before, on other seeds |
|---|---|---|---|---|
| `motif`, 100 Mb | 1,000 | 1.38 | 1.19 / 1.21 | 1.91; 1.29 / 1.24 |
| `motif`, 100 Mb | 64 | 1.35 | 1.01 / 1.03 | |
| `motif`, 10 Mb | 64 | 1.24 | 1.05 / 1.05 | 1.48; 1.04 / 1.41 |
| `motif`, 2 Mb | 64 | 1.09 | 1.05 / 1.06 | 1.26; 1.05 / 1.48 |
| `wheat`, 2 Mb | 64 | 0.96 | 1.05 / 1.05 | 0.98; 1.04 / 1.56 |
| `wheat`, 100 Mb | 1,000 | 1.22 | 1.15 / 1.23 | 1.21; 1.14 / 1.24 |
| `skew`, 100 Mb | 1,000 | 1.08 | 1.27 / 1.33 | 1.07; 1.27 / 1.41 |
| `hot`, 100 Mb | 1,000 | 0.84 | 1.53 / 1.39 | 0.87; 1.48 / 1.37 |

## What it costs

The scan and the cold path are as they were. A split record now has its minimizer found again. By a profile of 40 Mb on a
busy machine, one pass over `skew` spends 0.65 s of CPU in splitting where it spent 0.48, `wheat` 0.19 where it spent 0.13,
and `motif` 2.3 where it spent 3.3.

Senders pay for combining and splitting even when they rescan for a few shards, since a split junction may go anywhere.

The bar for bytes is at k=31. At k=63 `motif` costs 2.1 bytes a k-mer, since a run is no longer and a k-mer is.

## Long runs for a large k

The runs above were tuned at k=31. The default now counts at about k=111, where a piece of three junctions has 113 bases.
On the yardstick's `deep`, whose transposons have thousands of copies, a fifth of the super-k-mers were split at 60 Mb.
Each became about ten records, and left as many tiny fragments to be joined.

With a large k, a core can lose a third of the junction and still have 78 bases, in which diverged copies differ. So a
run can be 33. One round at k=111 on `deep` at 60 Mb, 8 nodes, on a busy machine, one run each:

| | User CPU s | All nodes' peaks, MiB | Remarks |
|---|---|---|---|
| Runs of 3 | 34.8 | 3,350 | |
| No splitting | 25.3 | 2,899 | Counting waits for the giant partitions, and it cannot serve many nodes |
| Runs of 33 | 27.5 | 2,346 | |
| The same, by groups of junctions, vectorised, and not combined | 25.7 | 2,361 | |
| The same, splitting twice as much | 26.9 | 2,308 | Not kept |

**I first chose the run from the slot's weight alone,** reasoning that a core gets at most its run's part of the slot. On
1,000 owners the busiest then received 15.9 times the mean on `wheat`, against 1.4 before. A read has only 40 junctions
at this k, so one core can get a piece of nearly every record, and a core need not contain its minimizer, so the slots
of an adapter all share one. The sample now measures how often two records have the same core, and a slot gets a long run
only if its cores are light. At k=111 and 30 Mb, with 1,000 owners, as bytes a k-mer and the busiest owner's bytes:

| | `wheat` | `skew` | `hot` | `motif` | `sorted` |
|---|---|---|---|---|---|
| Short runs | 3.53, 1.42 | 3.80, 1.43 | 3.86, 1.76 | 4.27, 1.35 | 2.29, 1.24 |
| Long runs by weight | 1.94, **15.9** | 2.47, **4.81** | 3.47, **2.78** | 2.85, **9.30** | 1.84, **3.44** |
| Long runs where cores are light | 2.91, 1.38 | 3.20, 1.55 | 3.78, 1.73 | 3.61, 1.52 | 2.24, 1.27 |
