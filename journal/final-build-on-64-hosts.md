# The final build on 64 hosts

**The questions.** How long does a 16 Gb accession at 13x take with 4 GB a host, beside `a0476b4d`? How many misjoins have 16 Gb of HiFi, now that the judge is mended, and how long do Hi-C and a relative in one gzip file take?
What is the main job's ratio to the release in three turns, and with a host lost? Are its totals and contigs right at full size?

Only 182 core-hours were left. That is eleven minutes of 240 hosts, of which starting them and making the reads take four. So all runs here have 64 hosts of 4 cores.
**So the full job was not run three times on 240 hosts, and 94 Gb, which needs over 200 core-hours, was not run at all.** The runs took 166.

The build is `13762410`, the seeds are 28111 to 28114, and the runs are filed as `final-064-*` and `release-064-*` in `bench/results`. Later commits change only the rules of HiFi and the handling of pipes, slow hosts and parts.

## The main job is no faster than the release here

| `plant` at 40x, in this order | Seconds | Limit | Half done | 90% | Tail | CPU seconds | Bytes a base |
|---|---|---|---|---|---|---|---|
| 4.3 Gb, which gives each host the load of the full job on 240 | 53.4 | 22.0 | 30.0 | 36.3 | 12.9 | 4,490 | 1.79 |
| `a0476b4d` | 54.9 | | | | | 4,430 | 1.80 |
| The final build again | 53.9 | 21.9 | 29.2 | 35.4 | 14.1 | 4,420 | 1.78 |
| `a0476b4d` | 55.9 | | | | | 4,420 | |
| The final build, with a host frozen after 30 s | 57.0 | 23.9 | 30.4 | 35.9 | 12.8 | 4,830 | |
| `a0476b4d` | 47.9 | | | | | 4,220 | |
| 16 Gb | 182.2 | 82.1 | 104.4 | 121.9 | 55.5 | 16,860 | 1.77 |
| `a0476b4d` | 188.2 | | | | | 17,610 | 1.80 |
| The final build, with a host frozen after 100 s | 156.5 | 84.2 | 107.8 | 125.2 | 26.9 | 17,120 | 1.78 |

**The ratios are 0.96 to 0.97 in turn, and the release's last run was the quickest of its size.** The hosts drift by more than the builds differ: the 16 Gb with a loss beat the calm run by 26 s, since other tenants made 5 s of its tail and 44 of the other's.
So these runs cannot price a loss. Together with 0.75 and 0.91 [on 240 hosts](third-stages-on-240-hosts.md) and 0.81 to 0.88 [on unsteady local ones](what-is-left-of-the-tail.md), they say that the round's work pays where a team is large or unsteady, and not otherwise.

The reason is in the last two columns. CPU time and bytes are the release's, to within 4%. The early scatter moves work into ingest, which is no gain when all readers finish together. And the release's tail was short here too, so fewer steps had little to save.

| Phase of 16 Gb | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier | The release |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Ingest, with some of the scatter | 9 | 47.8 | 21.0 | 26.7 | 47.6 | 50% | 12% | 0% | 17% | 4% | 17% | 37.4 |
| Pile | 3 | 10.9 | 6.8 | 7.6 | 10.8 | 46% | 23% | 0% | 16% | 5% | 9% | 10.3 |
| Scatter | 4 | 32.0 | 31.6 | 31.7 | 31.9 | 55% | 28% | 0% | 13% | 4% | 0% | 38.3 |
| Count | 1 | 4.9 | 1.1 | 3.2 | 4.8 | 27% | 6% | 0% | 10% | 6% | 51% | 3.8 |
| Link | 1 | 4.3 | 2.3 | 2.6 | 4.2 | 56% | 16% | 0% | 15% | 1% | 11% | 3.4 |
| Join | 9 | 5.5 | 1.6 | 2.0 | 5.0 | 50% | 12% | 0% | 18% | 0% | 20% | 3.2 |
| Clean | 35 | 18.4 | 5.0 | 6.6 | 17.3 | 46% | 13% | 0% | 23% | 0% | 18% | 15.5 |
| Index | 2 | 5.2 | 3.7 | 4.3 | 5.2 | 46% | 27% | 0% | 17% | 0% | 10% | |
| Anchor | 6 | 6.7 | 5.3 | 5.9 | 6.6 | 57% | 18% | 0% | 13% | 1% | 11% | 11.9, with the index |
| Recruit | 1 | 8.1 | 6.4 | 6.6 | 8.1 | 44% | 41% | 0% | 11% | 0% | 4% | 13.8 |
| Extend | 39 | 19.8 | 10.5 | 13.0 | 19.4 | 60% | 8% | 0% | 12% | 0% | 19% | 25.6 |
| Spell | 30 | 11.1 | 5.7 | 7.3 | 10.6 | 52% | 17% | 0% | 12% | 0% | 19% | 16.3 |
| Publish | 8 | 4.0 | 2.0 | 2.8 | 3.8 | 38% | 16% | 1% | 17% | 3% | 25% | 5.1 |
| **All** | **153** | **180.6** | **104.4** | **121.9** | **177.4** | **51%** | **19%** | **0%** | **15%** | **2%** | **12%** | **187** |

The last host was stolen from for 44 s of the tail. It had more to compute, was still in the step before, or waited, for 4 s each.

Both runs of 16 Gb had the simulator's 4,444,444,444 reads and 666,666,666,600 bases, and the same contigs, with an N50 of 13.3 kb. Those hold 1,972 of 2,000 places of the genome. Of 40 contigs that were drawn from all hosts, 39 are exact, and a short one at 5.7x has four cuts. Larger samples of these take minutes for each hundred.

## The accession is slower than the release, for longer contigs

Inbred `plant` of 16 Gb at 13x ran in a cgroup of 4 GB on each host, once with each build.

| | Seconds | CPU seconds | Bytes a base | GB spilled | Contigs over the genome | N50 |
|---|---|---|---|---|---|---|
| The final build | 92.9 | 8,020 | 2.60 | 32 | 89% | 8,030 |
| `a0476b4d` | 77.4 | 6,960 | 2.48 | 11 | 85.5% | 6,181 |

**That is 1.2 times the release's time, where 0.65 was asked for.** The limit is 42 s. Half of the hosts need 52 s and nine tenths 62, and the tail is 25, of which 20 were stolen.

| Seconds, and the median host's work | Up to counting | Link to clean | Index and anchor | Recruit | Extend | Spell and publish |
|---|---|---|---|---|---|---|
| The final build | 31.1; 22.3 | 11.1; 5.2 | 10.2; 4.6 | 6.6; 5.2 | 21.9; 8.9 | 10.6; 5.6 |
| `a0476b4d` | 31.9; 20.7 | 12.7; 6.6 | 5.8; 3.5 | 3.8; 2.8 | 11.3; 6.1 | 10.1; 5.3 |

All of the difference lies in the stages of the pairs, which [the rules for thin samples](thin-samples.md) have changed. They recruit a sixth more bytes, send three eighths more while extending, and no longer fit in 4 GB. No run separates those rules from the rest.
The contigs hold 1,933 of 2,000 places. Of 300 that were drawn from all hosts, 296 are exact, and the others have seven cuts in all. The totals were not compared, since I failed to keep the simulator's.

## HiFi, Hi-C and a relative

`cereal` of 16 Gb with 25x of HiFi and 10x of Hi-C took **176 s** in `--memory 4G`, of which the command began 6 late. No fault occurred.

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Ingest | 10 | 25.7 | 16.4 | 19.0 | 25.7 | 46% | 19% | 1% | 14% | 8% | 12% |
| Cut | 4 | 5.4 | 4.3 | 4.6 | 5.3 | 80% | 9% | 0% | 5% | 0% | 6% |
| Correct | 14 | 39.3 | 27.1 | 31.5 | 39.1 | 49% | 28% | 0% | 9% | 2% | 12% |
| Correct again | 12 | 18.3 | 12.3 | 14.5 | 18.2 | 50% | 28% | 0% | 9% | 1% | 12% |
| Overlap | 11 | 15.2 | 10.3 | 12.3 | 15.1 | 55% | 23% | 0% | 8% | 0% | 13% |
| Layout | 15 | 24.0 | 3.1 | 4.8 | 22.7 | 37% | 25% | 0% | 13% | 0% | 25% |
| Consensus | 12 | 16.4 | 12.1 | 13.1 | 16.3 | 49% | 32% | 0% | 10% | 2% | 8% |
| Place | 6 | 12.0 | 9.5 | 10.2 | 12.0 | 51% | 30% | 0% | 10% | 3% | 6% |
| Order | 35 | 8.5 | 0.7 | 1.3 | 8.3 | 29% | 18% | 0% | 16% | 2% | 35% |
| Publish | 8 | 3.4 | 1.4 | 1.9 | 3.4 | 40% | 12% | 0% | 12% | 10% | 25% |
| **All** | **129** | **169.2** | **97.9** | **113.8** | **166.9** | **50%** | **25%** | **0%** | **10%** | **3%** | **12%** |

The limit is 79 s. Of the tail of 53 s, 28 are a host with more to compute, mostly the one that lays the graph out alone, and 21 were stolen.

The contigs cover 99.83% with an NGA50 of 19.7 Mb, and a sample has 1.7 cuts a Mb. [The mended judge](hifi-misjoins.md) counts **48 misjoins**, and 42 contigs on several chromosomes. The alternates of this inbred genome are 15% of it.
The scaffolds score 99.80 / 99.79 / 0.01, and all 21 chromosomes are whole. Hi-C took 21 s beyond its ingest.

`thresh scaffold` along a relative that is 0.5% away, in one gzip file on one host, took **29 s**, where it had taken 64. That host's reading is 18 of them. The score is 98.90 / 96.72 / 0.93, with the relative's own rearrangements counted as wrong.

## On one machine

Both builds ran in turn on 32 cores, with the seeds 28201 to 28207. Other tenants took more from the release in every turn, and least from both in the third. So that turn's ratio is the fairest.

| Seconds | `a0476b4d` | The final build | Ratio of medians; of the third turn | CPU time | Asked |
|---|---|---|---|---|---|
| `plant`, 100 Mb at 40x | 7.4, 5.5, 4.8 | 4.6, 5.2, 4.3 | 0.84; 0.90 | 0.88 | |
| 500 Mb | 28.8, 24.0, 22.1 | 19.8, 22.2, 19.0 | 0.83; 0.86 | 0.88 | 0.75 |
| 500 Mb, inbred at 13x, in 2G | 16.6, 15.4, 14.0 | 14.6, 17.6, 15.1 | 0.98; 1.08 | 1.07 | 0.7 |
| 2 Gb of that, in 8G | 81.2, 74.8, 66.6 | 53.1, 61.2, 49.1 | 0.71; 0.74 | 1.15 | |
| `count` of `wheat`, 500 Mb at 12x | 5.9, 6.7, 5.5 | 6.0, 5.5, 4.9 | 0.94; 0.90 | 0.89 | |
| Unitigs of `wheat`, 100 Mb | 2.5, 2.7, 2.2 | 2.3, 2.2, 2.0 | 0.88; 0.92 | 0.87 | |
| `plant`, 10 Mb | 1.09, 1.25, 1.00 | 1.17, 0.98, 0.95 | 0.90; 0.95 | 1.00 | |
| HiFi of `cereal`, 200 Mb, from `pigz` | | 7.7, 7.4, 6.8, with 1.3 of ingest | | | |
| The same, uncompressed | | 7.0, 6.4, 6.0, with 0.4 | | | |

The thin samples spill 42% and 53% of the release's bytes, and pay for their longer contigs in CPU time, as on the hosts.

`plant` at 6 Mb (seed 28121), and `cereal` at 9 Mb with 25x of HiFi and Hi-C (28122), gave the reference's contigs, alternates, scaffolds and spectrum on 3, 49 and 1,000 nodes. A thousand took 13 and 11 s, and asked for 111 and 126 GB of `--memory`.
