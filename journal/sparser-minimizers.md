# Fewer super-k-mers: tried, and taken back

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

## Why it went

All of the above looked well, and so did 1,000 nodes at 100 Mb. At 500 Mb (the yardstick's `wheat`, seed 25) they did not.

| 1,000 nodes | Largest node, MiB (bar 96) | Its inserts, million (usually 4) |
|---|---|---|
| Random order, five runs | 73 to 80 | 3.9 to 4.3, in two runs |
| This order, four runs | 100 to 104 | 13.6, in one |
| With the larger partitions, one run | 101 | 13.7 |
| With slots split at half the load, one run | 94 | 13.2 |

Two nodes received the usual bytes and made over three times the usual inserts, so each seems to have had a partition of
distinct k-mers that the sample did not single out. I suspect the two adapters, and did not confirm it. At k=127 the largest of
8 nodes also grew, from 848 to 967 MiB. A tenth of the bytes is not worth that. Nothing shows that the random order is safe
by more than luck, though: a better test for such slots would make both safe, and this order worth having.
