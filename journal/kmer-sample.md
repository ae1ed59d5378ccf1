# Choosing k from a sample

## The problem

With pairs, one round at a large k is enough, but k depends on the coverage, and that was known only after a whole round
of counting. The solid threshold had the same problem within a round: until all shards were counted, each had to keep its
solid k-mers, or be compacted on a guess.

The result must not depend on nodes, batches or file order, so a sample of *reads* will not do. Nor would it give a true
spectrum: a tenth of the reads has a tenth of the coverage.

## The options

| Sample | Why not |
|---|---|
| Every k-mer of a few of the table's minimizers | The minimizer length depends on the number of nodes, and each k needs a pass of its own |
| Every k-mer with a small hash | A rolling hash of a long k-mer at every base, and again one pass for each k |
| **Every k-mer whose middle 15 bases have a small hash** | Chosen |

Only the last was built. Its test is one 32-bit hash for each base, which vectorises. Since k and 15 are both odd, the
middle is the same on both strands and for every k, so one pass serves all 57 values of k. Each hit sends the 63 bases on
either side to the owner of its centre, which sorts them from the middle outwards and reads off every spectrum from the
lengths of common prefixes.

About half a million occurrences are sampled, and at least one centre in 32,768. A centre that occurs over 16,384 times is
left out, since one satellite could otherwise send gigabytes to one node. That rule also depends only on content.

## What it costs and gains

On `wheat` at 100 Mb the scan for centres takes 0.9 CPU seconds, and reading the batches once more about as much. One
round at k=111 takes 45 to 50 in all.

On `wheat` at 20 Mb as single reads, the sample chose the same three k and the same thresholds as the full spectra had, so
the contigs were the same bytes. The nodes' peaks added up to 1,064 MiB, against 1,197 at `1e8ecc8`.

**The sampled threshold is the rule, and not a guess.** As a guess it would have kept every output as it was. But near the
valley of a deep spectrum the sample has only a few k-mers for each count, so it may well be off by one, and each miss
would cost a second count. Where it is off, there are for the same reason hardly any k-mers to gain or lose. `--unitigs`
promises the bytes of earlier versions, so it still takes its threshold from the whole spectrum.

## A satellite in the sample

Counting the bytes that each node receives in every exchange, on 96 nodes, showed one that was far out of balance. The busiest
owner of this sample got 11 times the mean on `plant` at 40 Mb, and 5.8 times on `skew`. Each thread stopped sending a centre
only once it had seen 16,384 of it by itself, so one sampled centre of a satellite could bring its owner 0.6 GB from the 960
threads of 240 hosts. Nodes now first add up the counts of their most frequent centres, which takes one reduction, and send
none that is plainly over the limit. The sample is the same.
