# From ingest to counting, after the trace

**The problem.** In [the trace of 240 hosts](trace-of-the-full-job.md), ingest took 10.8 s, trimming and sampling 0.9, and scattering and
counting 25.4. The aim was to take a third off. **On 64 hosts, scattering and counting are a quarter shorter and ingest is hardly shorter, so there
the aim is missed.** Several changes concern only larger teams, and nothing here has run on 240 hosts.

| 64 hosts, 1.67 Gbases each, one checksum | `4640ed9`, once | `439e934`, twice, before the changes to ingest |
|---|---|---|
| Ingest | 5.7 s | 5.5, 5.4 |
| Trim and sample | 0.4 | 0.4, 0.4 |
| Scatter and count | 9.5 | 7.5, 7.2 |

| One machine, 100 Mb on 8 nodes, medians of three | Counting's CPU seconds: `4640ed9` | `22e8ee6` |
|---|---|---|
| `plant` | 34.2 | 27.2 |
| `wheat` | 27.5 | 21.6 |
| `deep` | 30.2 | 22.5 |
| `--unitigs -k 31` | 16.1 | 15.4 |

There, ingest and the scatter took within 5% of their old CPU time, from plain text and from ordinary gzip files.

## Three owners got twice the mean

On 64 hosts, three received 1.9 GB where the others got 0.95. One seed in seven showed the same on one machine. A satellite with a very short unit
is cut into dozens of equal pieces for each read, and these were not combined. The sample decides that by equal records, and in a large team each thread samples a
thirtieth of a batch, in which there are hardly any. It now goes by how often cores recur, and pieces of tandem repeats are always combined (`7f21287`).

| Busiest owner's bytes over the mean | Before | After |
|---|---|---|
| That seed, 64 owners | 1.95 | 1.09 |
| 16 Gb, 240 owners | 1.22 | 1.13 |

The later run on 64 hosts had 1.04, but with another seed.

## Waves that wait for the slowest

On 240 hosts the median host had sent everything after 12 s, and the last after 17. The late ones sent at a third of the usual speed for as long as the
others flooded them with later waves. Each inbox waits for its last sender, so nobody counted for 13 s. Now there are six waves, and
no node runs more than one ahead of the slowest (`54ab3dc`). On 64 hosts, scatter and count took 7.2, 7.2 and 7.5 s with that rule, and 7.6 and 8.0 without. That is near the noise.

## 32,768 shards

A batch has two records for each. Senders sorted them by shard, and owners appended each two under two locks, which took 6 CPU seconds a host. They now
travel in groups of 64 shards, and the owner sorts a group once it has 4 KiB for each shard (`fa0354a`). For 0.4 Gbases, cutting fell from 0.86 to 0.76 s, and
binning from 0.46 to 0.17, at the same bytes. The sample for the plan travels without its empty slots, and only the plan is handed round (`2bcd063`).

## Counting

Half of counting on the hosts was spent in finding k-mers. A transposon of a large genome makes partitions of hundreds of thousands of k-mers, where each took
60 to 110 ns instead of 20. Records now look up their k-mers in rounds, 64 at a time, so that their waits for memory overlap (`f7ea578`).

| CPU seconds, best of two to eight for each shard | Before | After |
|---|---|---|
| Ordinary partitions, 13 million k-mers | 0.76 | 0.60 |
| Four families of transposons, 30 million | 2.15 | 1.65 |
| Partitions of 650,000 k-mers, 10 million | 2.05 | 0.98 |

We first blamed mispredicted collisions, and then spilled registers. Buckets of four slots and a tighter loop gained nothing without the rounds. Nor did it
matter at k = 83 whether equal records were merged by shard, by partition or not at all. At k = 63, not merging cost a fifth.

With one node of 32 threads, the sample took 1.2 s, since every window took one lock. On 24 threads it now takes 0.2 s instead of 0.9 (`1c27a34`).

## Ingest

On 240 hosts the cores were nine tenths busy. Of 27 CPU seconds, inflating took 5, fresh pages 8 and the tunnel about 7. On 64, the slowest host had lost
over a core to a neighbour. So more threads would not have helped the first, and only moving work would help the second.

| | |
|---|---|
| Inflating straight into the parser's buffer (`5e228ef`) | Kept. It halves the copying, which was 7% of the reading threads' time |
| Another inflater | For one file, ISA-L took 1.9 to 2.0 s and libdeflate 1.6 to 2.1, where ours takes about 1.1 |
| Dropping second replicas from the page cache (`c4901a5`, removed in `22e8ee6`) | Ingest took 5.6 CPU seconds instead of 6.0. But stolen batches then came from the disk, and the next passes lost as much on the clock. It was not tried on separate hosts |
| Inflating each file on two cores | Not built. It adds work where the cores are full |
| Scattering during ingest | Not built. The cores are full then too, and k and the batches' numbers would have to be guessed |
| Sending second replicas later, when the network is idle | Not built. It might save 4 s, but a host that was lost meanwhile would take its reads with it |

## Exchanges whose busiest owner has over twice the mean

Two remain, on 96 nodes with 30 Mb. Neither grows with the input.

- **A superstep of ingest** completes fewer batches than there are nodes, so the busiest receives one batch of 1.1 MB, seldom two. Batches go to the nodes that have
  saved least, and over all supersteps the busiest had 1.7 times the mean.
- **The sample's windows** were 1.1 MB for the busiest and 0.2 for the mean. All windows of one centre must meet, and a centre has at most 1.2 MB. At 16 Gb on 240 hosts the
  figures were 5.5 and 3.1 MB.

## What to try next

- Hand shards that are not yet counted to idle hosts. On 64 hosts, the last one still ends 0.8 s after the median.
- Compact the solid k-mers run by run. Finding their partners one by one is a fifth of counting.
