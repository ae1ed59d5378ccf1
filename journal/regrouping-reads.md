# Regrouping the reads

**The problem.** The scatter sends 0.57 bytes a base at 40x and 0.70 at 13x, and the marks of the piles 0.11. Nearly all of that repeats what another host sends.
On real hosts a byte for each base costs about 9 CPU seconds a Gbase, in the tunnel and in TLS, and all other work takes about 25. So a design wins only if it spends well under 9 ns on each byte that it saves.

## Reads or pairs

A trial had sent whole pairs to the owner of their least 25-mer, and had run all stages on the new batches. [An earlier one](sending-each-read-once.md) sent single reads.

| Bytes a base at 40x | As it was | Pairs, in the trial | **Single reads, as built** |
|---|---|---|---|
| The hop | | 0.26 | 0.26 |
| Marks | 0.11 | 0.05, estimated | 0.04 |
| Scatter | 0.58 | 0.25 | 0.19 |
| Recruits | 0.20 | 0.10 | 0.20 |
| All | 0.89 | 0.66 | 0.69 |

The bytes are nearly the same. But single reads need no coder for the recruits, and only the piles and the scatter see the new batches. So lanes, mate pairs, letters other than ACGT, the memos of the pairs and their shared scans stay as they are.

## The design

It is in [`assembly/src/regroup`](../crates/assembly/src/regroup/mod.rs), behind `--regroup`.

- **The locus** is the 31-mer whose middle 7-mer has the least hash. The vectors that find the marks find it in one pass of 128 places. A read travels with that place, in one byte, so the receiver does not search again.
- **The new batches are pure functions of the reads,** down to the order of their bytes. The levels of marks and the notes of the sieve go by that order, and outlive a team. So a lost batch is simply made again, and needs no copy. The ring's copies of the saved batches are as before.
- **The sender codes each shard's records in the order in which they were cut.** Those of one place are then neighbours, so [the coder](../crates/table/src/differences/neighbours.rs) has no table and no sort. Equal records become one with a weight. The bins keep the code until they count.
- **The hop begins while the last files are read,** in place of the early scatter. It needs no guess of k.
- **A faster node can take a new batch over,** in the first pass for marks and in the scatter. It is sent the batch, and keeps it.

## What each change gains

These are the bytes of the scatter for each base of `plant` at 20 Mb and 40x, with k=83 and the plan for 32 nodes. Without regrouping they are 0.579.

| Change | Scatter | Reads that lose their neighbours |
|---|---|---|
| A 21-mer. If four reads of a batch share it, they stay together as that batch's | 0.257 | 27% |
| The same from 8, and from 32 reads | 0.220, 0.192 | 16%, 7% |
| The same without any such rule. The largest of 213 batches is then twice the mean | 0.177 | 0% |
| A 31-mer, from four reads, and without the rule | 0.226, 0.178 | 17%, 0% |
| Long super-k-mers are chopped from their foreign end, and what is left of them is coded too. Without the rule | 0.171 | 0% |
| **A frequent 31-mer is first lengthened by 32 bases on the read's longer side** | **0.183** | **4%** |

Of those 0.183, records that have copies take 0.069, and the copies 0.033. The other 0.08 are records that are like no neighbour. Inbred `plant` at 13x and k=59 falls from 0.705 to 0.249.

**A wrong guess.** I expected only satellites to be frequent in a batch. A quarter of all reads were, mostly transposons by the look of the recipe, and those cost more than without regrouping. The lengthened word tells their copies apart.

**Another.** A shorter word is hit by fewer errors, and so should part fewer reads from their neighbours. From 31 to 21 bases that gained 0.001.

## Hard cases

Each is 10 Mb at 40x on 16 nodes, in single runs. The contigs were the same with and without. The last two columns are the busiest node over the mean.

| Sample | k | Piles and scatter, plain | With the hop | Receiver of the hop | Owner of shards: plain, regrouped |
|---|---|---|---|---|---|
| `skew` | 99 | 0.46 | 0.40 | 1.07 | 1.09, 1.13 |
| `hot` | 103 | 0.53 | 0.53 | 1.06 | 1.24, 1.11 |
| `sorted` | 105 | 0.44 | 0.47 | 1.03 | 1.02, 1.03 |

**From about k=100 on it saves nothing,** since a read then has only two records. It also gains nothing on sorted reads, whose marks already come in runs, and should lose on reads so thin that few overlap.
So it cannot simply be turned on between hosts: the rule would need k, which the early hop does not know.

The inbred at 50 Mb on 4 nodes in `--memory 520M` spilled 0.43 bytes a base instead of 0.75, and its largest node took 115 MiB instead of 117.

A locus that is just too rare to be frequent puts about 1.4 reads of every batch into one bucket. For 16 Gb at 40x that is ten usual batches (calculated). Such a batch reserves its working memory from the pool, but is not divided. No test is large enough to have one.

## On 64 hosts: a tie

This is `plant` at 4,267 Mb and 40x, on calm hosts of 4 cores. The build is `9d3bc7ae`, whose hop came after the reading, and whose new batches could not move. The contigs were the same.

| | Plain | Regrouped |
|---|---|---|
| Seconds | 46.7, 49.8 | 48.6, 50.1 |
| Bytes a base | 1.83 | 1.57 |
| CPU seconds of the mean host, thresh's and the tunnel's: the early scatter with its guess, or the hop | 3.6 + 2.0 | 5.1 + 3.6 |
| Piles, with the sorting of the new batches | 5.3 + 1.9 | 7.1 + 1.2 |
| Scatter and count | 17.9 + 7.2 | 18.1 + 4.0 |

So it saved 2.3 s of the tunnel, and took 3.5 s more of thresh's own. The hosts were also idle for 2.7 s while the last one read, which the hop now fills.
**I had put the sort at 0.3 CPU seconds a Gbase. By the difference in the first step of the piles, it took about 1.2.** It has since become a radix sort that copies in blocks.

**A worse series.** Other hosts ran `e4476611`, which has the early hop and batches that move, but not the faster sort. The job took 63.3 and 61.6 s, against 56.0 and 60.4 without regrouping, and 4,790 CPU seconds against 4,480.
**The early hop sent no batch there,** though most hosts were idle for 7 and 9 s, while the early scatter sent 60% and 43%. So the whole hop fell into the piles, which took 6 to 7 s instead of 3.
By elimination, each host took itself to be in a slow spell, since its presence was still that of the reading. The early scatter measures it anew while it guesses k. The hop now disregards it for 32 batches of each thread.
That change has not been run, so the early hop is still untried on separate hosts.

## On one quiet machine: it loses at 13x

Each of 32 cores was a host with its own files, and the build was `f5039d6b`, which has all of the design. The runs were in turn, and each sample gave one checksum. The unsteady hosts lost what other tenants had taken from real ones.
CPU time is for each Gbase in the piles, the scatter and counting. It has TLS and TCP, but no tunnel.

| `plant` | Bytes a base: plain, regrouped | CPU seconds: plain | Regrouped | Seconds: plain | Regrouped |
|---|---|---|---|---|---|
| 200 Mb at 40x | 1.81, 1.59 | 15.0, 12.2, 10.6 | 13.3, 13.5, 14.2 | 13.1, 10.9, 9.9 | 11.1, 10.9, 11.3 |
| The same on unsteady hosts | 1.93, 1.72 | | | 16.6, 18.5, 15.8 | 17.1, 16.6, 16.6 |
| Inbred, 400 Mb at 13x | 2.37, 2.18 | 9.5, 9.5, 9.4 | 12.9, 12.2, 12.8 | 8.6, 8.9, 8.5 | 9.5, 9.3, 9.3 |

At 13x it spends 3.2 CPU seconds a Gbase to save 0.2 bytes, which is 16 ns a byte. At 40x the runs differ too much to tell, and the medians are 1.3 apart. The faster sort was not timed by itself.

## The choice

**It stays off.** The aims were 1.3 bytes a base at 40x and 1.7 at 13x, and both are missed. It would win where a byte costs more than about 16 ns, which is on links under about 60 MB a second for each core (calculated).
On hosts that are bound by their CPU time it can win only once the hop is also the second copy.

The simulator has kept every promise with it for 500 fresh seeds, and for 400 more in which the hop begins during the reading.

## What was not built

| Design | Gain, estimated | Why not |
|---|---|---|
| The hop as the second copy, with parity | 0.24 bytes, and no CPU time is added | See below |
| Each read goes to the owner of its least minimizer's shard, so that one record of three stays there | 0.05 bytes | The hop would need the plan, and so could not begin during the reading |
| The counter adds exact copies to their model's k-mers, without looking them up | 0.4 CPU seconds a Gbase | Every fallback of the counter reads plain records |
| Models that are the union of their copies | 0.01 bytes at k=83, and more above k=100 | There the records of many reads share no end. It needs the minimizer's place, which the scan does not keep |
| A consensus for each group, of which only the reads with errors are cut | 0.3 CPU seconds a Gbase | Two reads in five differ from it |
| One question to the index for overlapping reads | Under 0.05 bytes | The answer would differ where two fingerprints collide, and so would the contigs |

**The second copy is what stands in the way.** Each read still crosses the network twice before it is counted. The messages of a hop are 63 stripes of each batch, on 63 other hosts. Their parity takes 0.004 bytes a base, and with
two copies of that no two hosts take a read with them, where 6% of the pairs now do. The hop would then replace the ring, and regrouping would save 0.45 bytes instead of 0.2. But stripes must carry the reads as given and their order, and be synced. A lost batch must be
gathered from all hosts, any three hosts would lose reads, and no partner could take over a scan of the pairs. That is a new format of saved reads.

## With the early hop and the faster sort

[Three teams of 60 hosts](packets.md#the-whole-job) of one core ran `plant` at 1 Gb and 40x, twice each with and without it. All runs gave the same contigs.

| Mean of six runs, and the range | Plain | Regrouped |
|---|---|---|
| Bytes a base | 1.86 | 1.62 |
| CPU seconds of a host, the tunnel's included | 37.1 (35.5 to 38.3) | 37.0 (35.2 to 38.3) |
| Of those, thresh's own | 22.1 | 23.1 |
| Seconds up to the end of counting | 27.0 (24.7 to 28.6) | 26.3 (24.8 to 27.0) |
| Seconds after that, which it does not touch | 33.6 | 32.2 |

**That is a tie again,** since the part that it does not touch differs as much. It spends on its own work what it saves the tunnel. On one machine the hop took 0.6 CPU seconds a Gbase, the sort 0.25,
the coder 0.75 and decoding 0.25. Tuning might take off a quarter of that, which is 1% of the job.

On 96 hosts of 4 cores, with 6.4 Gb, its one run was the fastest of eleven: 56.0 s, against 59.1 to 62.1 for three of the same build. It sent 1.58 bytes a base instead of 1.82.
But it took 26.5 s up to the end of counting, and those three took 25.8 to 29.9. Most of its lead came later.

**It stays off, and stays.** I had its removal ready, which is 1,200 lines, before that run. What is left to ask is whether it wins on 240 hosts, where a byte costs up to twice as much. If it does not, remove it.
If it does, the early start must guess k first, and choose it only for a job with piles and k under 100.

The hop as the second copy was not built. Every scan of the pairs is now shared between the two holders of a batch, and stripes would leave it with one.
