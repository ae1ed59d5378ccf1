# Sixteen gigabases, with piles and long reads

## A first trial on 64 hosts

**The questions.** The piles, the measuring, the search of the contigs and the long reads have never met more than 2.56 Gb. Does any of them break or crawl at 16 Gb? Those reads are 350 GB of gzip, which
no one machine of ours can hold. And which of the 257 steps take the time [on separate hosts](sixty-four-hosts.md)? On one machine no step waits for a network.
The fewest hosts of 16 GB that hold the job in memory are about 48, and the aim for the steps is set for 64, so one set of 64 hosts answers both.

**The answer.** Nothing broke. This is `50139cd7` without link-time optimisation, on virtual hosts of 4 cores. Some lacked AVX-512, and those set the pace.

| `plant` at 40x, 0.5% heterozygous | Seconds | CPU s | Most memory of a host | Estimated size | N50 |
|---|---|---|---|---|---|
| 2.56 Gb, seed 9201 | 43.9 | | | 2.55 Gb | 19.0 kb |
| 16 Gb with 5x HiFi, seed 9202 | 325 | 31,900 | 10.7 GB | 16.1 Gb | 602 kb |

Without the 65 s from `span` to `publish`, the large job took 5.9 times as long for 6.25 times the reads. No step grew out of proportion. The N50 with long reads is about half of what it is at 20 Mb.
Its contigs were **not** compared with the genome: `simulate --verify-contigs` had not finished 20 of them within the minute that I gave it.

## The full job on 240 hosts

**The questions.** Does the job take 60 s on 240 hosts of 4 cores, and what do a lost host and a lost rack cost there? Each step waits for the slowest of the hosts, so fewer cannot say. And have
[the revised shares](what-64-hosts-wait-for.md) and the faster kernels halved the time of `4f0f696` on 64 hosts? One machine has no slow hosts. Each set is held only for its own runs.

**The answer.** It takes 72 to 79 s, so the aim is missed. This is the wheel of `abc513f1`, on seed 9301, with `--parts` and the page caches emptied.

| Run | Seconds | Of which silence | Without that, over the median | CPU s |
|---|---|---|---|---|
| Undisturbed | 79.0, 78.2, 71.7 | | | 18,100 to 18,700 |
| One host frozen at 60 s, in `extend` | 90.0 | 4.5 | 1.09 | 20,200 |
| The first rack of 60 frozen at 60 s, in `anchor` | 106.7 | 6.2 | 1.29 | |
| With 5x HiFi | 96.5 | | | 22,500 |

Over the fastest run, which came just before them, the two ratios are 1.19 and 1.40. The run with racks was further behind at 60 s than any other, and I do not know whether `--rack` or the hosts' drift caused that.

The first five have one checksum, and an N50 of 13.7 kb. The reads and bases equal the simulator's totals, the genome is estimated at 16.1 Gb, and 1,976 of 2,000 random places of it are in the contigs. With HiFi the N50 is 535 kb.
The trial above had 602 kb, on another seed and before [the rules of the pairs](false-joins.md) and [of cutting](long-reads.md) changed.

Of 2,245 contigs drawn from all hosts, 2,225 are exact, and the rest have 23 cuts, or 3.1 a Mb. Six contigs of over 300 kb from the run with HiFi have 38 cuts in 3.4 Mb, or 11 a Mb, and three are exact. Those cuts were not sorted into wrong bases and misjoins.

| Phase of the second run | Seconds |
|---|---|
| Ingest, trim and sample | 18.0 |
| Pile | 4.7 |
| Scatter and count | 13.7 |
| Link, join and clean | 12.0 |
| Anchor, recruit and extend | 19.3 |
| Spell and publish | 8.4 |

**The roofline.** Each host sends 5.1 GB, at 1.83 bytes a base. At the [116 MB/s](trace-of-the-full-job.md#the-limit) of such hosts that takes 44 s, and its 77 CPU seconds need 19 s on four cores.
In the 245 steps of the first run, the median host was busy for 34 s, and the busiest of each step for 64 s in all. So 30 s are spent waiting for the slowest host, and 13 s in steps in which nobody is busy.
Reaching 60 s takes steps that overlap, more than it takes fewer bytes.

## The 64 hosts

These were 64 of the same hosts, with 2.56 Gb of seed 9302. The versions ran in turn, and each had one checksum.

| Version | Seconds | Bytes a base | CPU s |
|---|---|---|---|
| `4f0f696` | 47.7, 39.9, 45.4 | 2.49 | 3,870 |
| `abc513f1` | 26.8, 26.8, 27.4 | 1.77 | 2,430 |

That is 0.59 by the medians, and 0.69 for our worst over its best. The aim was 0.5.

| Frozen at 20 s, one run each | Seconds | Of which silence | Ratio without that | Aim |
|---|---|---|---|---|
| One host | 34.2 | 2.9 | 1.17 | 1.15 |
| Two hosts | 33.0 | 2.7 | 1.13 | 1.2 |
| The first rack of 16 | 38.2 | 3.7 | 1.29 | 1.45 |

Only this one moment was tried. It is about as far into the job as the worst of [the earlier runs](sixty-four-hosts.md#with-hosts-frozen-for-good).

## Two aims on one machine

`plant` at 100 Mb, seed 9402, on 32 quiet cores with all files in memory, in turn and with one checksum:

| Run | Seconds | Ratio of the medians | Aim |
|---|---|---|---|
| 8 nodes with `--parts` | 3.71, 4.00, 3.84 | | |
| 8 nodes, one `contigs.fa` | 4.18, 4.36, 4.17 | 1.09 of the first row, and 1.13 at worst | 1.1 |
| 1,000 nodes | 20.3, 21.3, 20.1 | 4.9 of the second | 3.5, missed |
