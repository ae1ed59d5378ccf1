# The full job at `e912bd9`

**The question.** The aim was to assemble `plant` at 16 Gb and 40x in 75 s on 240 hosts of 4 cores, and in 1.25 times as long with a host destroyed at the worst moment.
[Earlier](sixteen-gigabases.md) [runs](trace-of-the-full-job.md) took 278, 98 and 82 s. These have a fresh seed, the default options and `--parts`.

The hosts are virtual machines of 4 cores and 16 GB. Their network is tunnelled through those cores, their speeds differ up to twofold, and they share no filesystem.
Each held its share of the reads as one pair of gzip files, with the page cache emptied. [The benchmarks](../docs/benchmarks.md#time-on-a-cluster) give the commands, and the runs are `full-240-*` in `bench/results/`.

## Every run, in order

Seconds run from the start of the commands to the publisher's exit. All five assemblies have one checksum, and no sound host was left out.

| Run | Seconds | Cleaning began at | CPU seconds | Bytes a base | Aim |
|---|---|---|---|---|---|
| Undisturbed | 74.3 | 39.3 | 20,700 | 1.55 | 75 |
| Undisturbed | 74.5 | 41.7 | 19,600 | 1.55 | 75 |
| Undisturbed | 72.1 | 37.4 | 19,900 | 1.55 | 75 |
| `thresh evaluate` of those contigs and alternates | 69.2 | | 20,200 | 2.00 | |
| A host is destroyed late in cleaning | **117.9** | 50.9 | 23,600 | 1.66 | 93 |
| The same, with another host | **151.9** | 65.5 | 24,200 | | 93 |

**The time is met with under a second to spare, and the cost of a loss is missed,** at 1.59 and 2.04 times. The victim was stopped 4.6 s after it began to clean, and was destroyed within 2 s.

The last two runs were already 12 and 26 s late before anything was done to them, and all their later phases were slow too. The hosts had become slower, and we do not know why.
We ran no undisturbed job after them, which would have shown by how much. From the loss until the new team was back at the end of cleaning took 23 and 30 s. The first is 0.31 of an undisturbed run, so
**the aim would have been missed on quiet hosts too.** Of those 23 s, 5 are the silence before a host may be given up, 4 restore its batches and shards, and 14 link, join and clean again.

## Where the time goes

| Phase of the first run | Seconds | The median host is busy | Bytes a base | Those bytes at [116 MB/s](trace-of-the-full-job.md#the-limit) |
|---|---|---|---|---|
| Start, ingest and sample | 15.5 | 8.3 | 0.25 | 6.0 |
| Scatter and count | 19.4 | 15.4 | 0.60 | 14.4 |
| Link, join and clean | 10.5 | 2.6 | 0.15 | 3.6 |
| Anchor and recruit | 10.4 | 4.7 | 0.34 | 8.2 |
| Extend | 10.4 | 2.9 | 0.09 | 2.2 |
| Spell, scaffold and publish | 7.4 | 1.3 | 0.07 | 1.6 |

Measured from outside the machines, over half a minute at a time, the median host used 47 to 62% of its cores, tunnels included, and held 20 to 28% of its memory, page cache included. The fullest held 32%.
By their own account the nodes took 2.6 GB each, and at most 3.1. **One assembly holds 20 core-hours, and computes for 5.6.**

**A projection, which was not run:** 400 such hosts would take about 55 s. That assumes that the 45 s of reading and of bulk exchanges shrink with each host's share, and that the other 28 s do not.

## The answer, from outside

| Check | Result |
|---|---|
| Reads and bases, against the simulator's totals | Equal: 4,444,444,444 and 666,666,666,600 |
| 23-mers that `evaluate` counted, likewise | Equal: 568,661,275,158 |
| Each copy of each part, against the manifest | Equal |
| Contigs | 5,465,595, of 15.89 Gb, with an N50 of 8,405 |
| Random places of the genome that are in the contigs | 1,949 of 2,000. The contigs of another genome have 7 |
| Sampled contigs against the genome | 3,187 of 3,215 are exact. The others have 35 cuts, which is 3.6 a Mb. About 40 kb were drawn from each part but the first |
| `evaluate`, with the alternates | QV 64.5, from 130,585 unsupported k-mers; completeness 88.8% |
| Its estimates | 34 Mb missing, 680 Mb more of the other haplotype, 259 Mb duplicated and 27 Mb collapsed |

The completeness is low because only one allele of most heterozygous sites is written. The QV is far better than the rate of cuts would give, since a
false join, or a base of another copy of a repeat, makes k-mers that the reads do have.

## The three bottlenecks to attack next

1. **Small steps.** From linking to cleaning, and from extending on, the job takes 28 s, of which the median host is busy for 7. Each step waits for the slowest of 240 hosts. Fewer
   steps, or steps that overlap, would shorten a loss too, since it repeats those of the graph.
2. **Ingest waits for the slowest host,** which alone has its files: 14 s against a median of 8. It could hand the rest, still compressed, to hosts that have finished.
3. **The scatter and the placing of reads are at the network's limit.** Only fewer bytes help. The second copy of the reads, 0.25 of the 1.55, could [be the scatter's first hop](bytes-before-pairs.md#why-the-scatter-stays-at-055).
