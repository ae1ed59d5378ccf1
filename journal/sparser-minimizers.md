# Fewer super-k-mers: tried, taken back, and made safe

## The problem

A record costs 10 bytes before its first k-mer, and as much work to write, send and merge whatever its length. Under a
random order a window of w m-mers starts a new one at 2 / (w + 1) of all positions: 0.091 at k=31, where m is 10. Orders
under which good m-mers cannot overlap are known to do better, but they favour a pattern on one strand. Ours must give
both strands one rank, and cost only a few instructions.

## What was tried

Each order scores an m-mer by a weighted sum of its bases, with weights that make the score the same on both strands,
and breaks ties by a hash. Densities are on random sequence, at k=31.

| Weights, from the ends to the middle | m = 10 | m = 11 | m = 12 |
|---|---|---|---|
| None: a random order | 0.091 | 0.095 | 0.100 |
| Equal, on whether a base is G or T | 0.109 | 0.130 | 0.133 |
| A sine wave, as in decycling sets | 0.128 | 0.146 | 0.165 |
| The best that hill climbing found, on bases as numbers from 0 to 3 | 0.083 | 0.087 | 0.091 |
| The same, on whether a base is G or T | 0.079 | | 0.086 |
| **1, 4 and 16 on the three innermost, on whether a base is G or T** | **0.080** | | **0.088** |

I expected the sine wave to win. But a smooth score makes neighbours alike, so the window's least slides down a slope
one position at a time. What wins is an edge: three of A or C, then three of G or T. Its weights are those that the
bases have anyway in a packed word, so it takes two masks, an addition and a shift (commit `fe73f46`).

## What it gave

On the simulator's `wheat` at 100 Mb, seed 5, with `crates/table/examples/measure`:

| | Bytes a k-mer | Inserts | Busiest owner over the mean: bytes / inserts |
|---|---|---|---|
| 8 owners, before and after | 1.185, 1.082 | 831, 801 million | 1.00 / 1.00, 1.00 / 1.01 |
| 1,000 owners | 1.224, 1.139 | 840, 815 million | 1.15 / 1.23, 1.13 / 1.18 |

The job's times are in [speed.md](speed.md).

m must be even, for there to be a middle. Where it was odd the gain is less: from 0.105 to 0.096 for the largest jobs,
and from 0.038 to 0.036 at k=63.

## Why it went for a time

All of the above looked well, and so did 1,000 nodes at 100 Mb. At 500 Mb (the yardstick's `wheat`, seed 25) they did not.

| 1,000 nodes | Largest node, MiB (bar 96) | Its inserts, million (usually 4) |
|---|---|---|
| Random order, five runs | 73 to 80 | 3.9 to 4.3, in two runs |
| This order, four runs | 100 to 104 | 13.6, in one |
| With the larger partitions, one run | 101 | 13.7 |
| With slots split at half the load, one run | 94 | 13.2 |

Two nodes received the usual bytes and made over three times the usual inserts, so each seems to have had a partition of
distinct k-mers that the sample did not single out. At k=127 the largest of 8 nodes also grew, from 848 to 967 MiB. Commit
`8cfecd1` went back to the random order.

## The cause

I counted the same genome for 1,000 owners in one process, and printed the largest partitions. Two had 1.1 and 1.0 million
distinct k-mers, and the next 119,000. Their k-mers were the adapter's first bases after ever new sequence.

A minimizer with j bases before the adapter has 4^j variants, so there are some of every weight, and some lie just below
any threshold. Ours was five ordinary slots' worth of records seen once, and these had 3.8 and 4.8. It could not simply be
lowered: 160 slots had over 2.3, mostly for the mutated copies of transposons. The random order had been lucky, with a largest
partition of 386,000.

## The remedy

The sample has a fourth sum, a slot's *novelty*: the k-mers of its records that were seen once, less four records' worth for
each that was seen again. That cancels a transposon's variants and not an adapter's. Slots of over twice the usual novelty are split on
suspicion, the greatest first, until they make 0.3% of the job. So the cost is bounded however wrong the guess.

The old threshold could then rise to seven slots, which spares the common minimizers of a genome that is far from 50% GC.
The hash within a grade now has the random order's salt, so its partitions are not those above.

| 500 Mb, 1,000 owners in one process | Bytes a k-mer | Largest partition, distinct k-mers |
|---|---|---|
| Random order | 1.259 | 386,000 |
| This order | 1.197 | 748,000 |
| This order, with suspects split | 1.201 | 121,000 |
| That, on a genome of 30% GC | 1.209 | 160,000 |

| The same on 1,000 real nodes, with the threshold at six | Seconds | Largest node, MiB (bar 96) | Busiest, bytes / inserts |
|---|---|---|---|
| Random order | 22.8 | 77 | 1.16 / 1.50 |
| This order, with suspects split; two runs | 28.3 (the first on that machine), 23.2 | 76, 72 | 1.17 / 1.23, 1.17 / 1.21 |

Below is 100 Mb on a fresh seed, before and after. `motif` is the simulator's, with a motif chosen for each order. The rest are the
yardstick's genomes and errors, drawn in memory. With 64 owners the busiest now has at most 1.07 times the mean.

| Bytes a k-mer | k=31, 8 owners | k=21, 8 owners | k=31, 1,000 owners (bar 1.4) | Their busiest now (bar 2) |
|---|---|---|---|---|
| `wheat` | 1.17, 1.07 | 1.37, 1.22 | 1.21, 1.11 | 1.15 / 1.20 |
| `skew` | 0.93, 0.86 | 1.05, 0.94 | 1.08, 0.98 | 1.21 / 1.24 |
| `noisy` | 1.19, 1.09 | 1.40, 1.25 | 1.25, 1.14 | 1.17 / 1.20 |
| `motif` | 1.34, 1.27 | 1.48, 1.32 | 1.38, 1.29 | 1.17 / 1.24 |
| `wheat` of 30% GC | 1.17, 1.09 | 1.37, 1.24 | **1.51**, 1.32 | 1.19 / 1.30 |
| `wheat` of 70% GC | 1.17, 1.11 | 1.37, 1.24 | **1.48**, 1.31 | 1.17 / 1.27 |

I chose seven by the last two rows: six gave 1.42 and 1.43. The 8-owner figures of the first four rows were taken at six,
which is not the threshold that binds there. Grades gained nothing at k=63 (1.166 against 1.161) or at k=127 (2.305 against 2.327), where
one minimizer took the adapter's whole tail and 1.2 million k-mers. So k over 31 keeps the random order.

## What is still weak

- With 8 or 64 owners the sample is thin, and an adapter's partition of 700,000 k-mers escaped on three inputs of six. The busiest
  owner then had at most 1.07 times the mean of inserts, and the memory for it comes out of the budget.
- At k=21 the 20 bases of `motif` hold whole cores, and the busiest of 1,000 owners gets 6 times the mean. It was 13 times.

## Sorted reads

With the simulator's `sorted`, the busiest of 1,000 real nodes received 2.90 times the mean, against a bar of 2. That was
one owner; the next had 1.25. It had no heavy slot, but it had the commonest core of a split adapter, whose few hundred
variants every batch sends. Sorted reads magnify that twice: combining leaves a quarter of the usual bytes, and fills the
sender's table several times a batch.

| `measure sorted --owners 1000` | Busiest owner, bytes | Bytes a k-mer |
|---|---|---|
| As it was | 3.15 | 0.309 |
| Combining every slot, since I first blamed those that had missed the mark. Not kept | 3.23 | 0.305 |
| Holding the pieces back until the batch ends, on three seeds | 1.99 to 2.00 | 0.308 |
| That, and splitting junction by junction when combining spares most of the job | 1.17 to 1.21 | 0.314 |
