# Regrouping, slow spells and losses, on 64 hosts

**The questions.** Do regrouping, copies at leisure and shares that follow slow spells make the job faster on separate hosts, where bytes cost CPU time? What does a lost host cost at ten moments? Do 16 Gb of HiFi reads fit hosts of 4 GB, and are those contigs right?

## The first trial

The hosts were calmer and faster than [the last ones](first-stages-on-64-hosts.md). The sample is `plant` at 4,267 Mb and 40x, with seed 27025, and the builds ran in turn. The runs of `9d3bc7ae` are `spells-064-*` and `regrouped-064-*` in `bench/results`, and all gave the same contigs.

| Build | Seconds | Limit | CPU seconds | Bytes a base | Tail |
|---|---|---|---|---|---|
| `a0476b4d` | 51.9 | | 4,700 | 1.80 | |
| `9d3bc7ae` | 46.7, 49.8 | 24.4, 23.8 | 4,910, 4,860 | 1.83 | 7.2, 9.6 |
| The same with `--regroup`, which had no early start yet | 48.6, 50.1 | 25.2, 24.1 | 5,230, 5,080 | 1.57 | 9.8, 11.6 |

Regrouping saved each host 720 MB, and cost it 4 more CPU seconds, so the two tied. Cleaning and indexing no longer waited for copies, but for half a second before the reads were placed.
This sample needs 39 steps for the passes of cleaning, where another needed 21. The last 24 of them took 0.3 s together.

## The second trial

These were other, less steady hosts, and the seed was 27027. The build `e4476611` has fewer bytes in the sample, work that moves sooner, and a capped back-off of TCP. All its runs gave the same contigs, those with losses too.

| Build | Seconds | Limit | CPU seconds | Bytes a base |
|---|---|---|---|---|
| `a0476b4d` | 68.8 | | 4,500 | 1.80 |
| `e4476611` | 56.0, 60.4, and 49.7 a quarter of an hour later | 22.4, 22.3 | 4,440, 4,520 | 1.81 |
| With `--regroup` | 63.3, 61.6 | 23.7, 22.8 | 4,930, 4,660 | 1.57 |

The first run with `--regroup` began 7 s late, which its time leaves out. Its early hop sent nothing in either run, so [that part](regrouping-reads.md) has yet to be tried.

## A lost host

One host was frozen for good, with its files. The tenth job ended before its moment came, and is the run of 49.7 s above. The last column is the time until the new team had ended the step that the old one had last begun or ended, as read from the steps.

| Frozen at | In | Who | Seconds | Repeated from | Lost, about |
|---|---|---|---|---|---|
| 19 s | Piles | | 64.9 | Piles | 3 |
| 23 | Scatter | | 59.7 | Scatter | 4 |
| 27 | Count | | 57.3 | Scatter | 4 |
| 31 | Clean | | 63.4 | Clean | 6 |
| 35 | Clean | The leader | 65.0 | Clean | 7 |
| 39 | Recruit | | 64.6 | Index | 9 |
| 43 | Recruit | | 68.7 | Index | 9 |
| 47 | Spell | | 61.9 | Index | 11 |
| 50 | Spell | The leader | 65.3 | Index | 11 |

**The mean is 63.4 s, which is 1.13 times the median undisturbed run, and the worst 1.23 times.** But the hosts' speed drifted: against the quickest undisturbed run those figures are 1.28 and 1.38. Each run against itself without its lost time gives 1.13 and 1.22.
The verdict took 2.3 to 2.7 s, for the leader too, and the new team was at work 0.4 to 1.7 s later.

**A loss in spelling went back to the index, both times.** The supplements of extension are [copied at leisure](dealing-by-presence.md), so probably their copies had not arrived. A deadline for those would take about 6 s off the worst case.

## A wheat from HiFi reads

The sample is `cereal` at 16 Gb in 21 chromosomes, with seed 27026 and 25x of HiFi. Each host had `--memory 4G`, took at most 3.2 GB, and spilled nothing. Its page cache was not limited. The runs of `8ab4b1af` are `hifi-064` and `hifi-064-lost`.

It took **222 s, for a limit of 80,** and 269 s with a host lost in the first correction. Both gave the same bytes: 2,008 contigs of 16.003 Gb, with an N50 of 23.2 Mb, 42 telomeres and 1.8% of alternates.
The contigs have all 2,000 sampled places of the genome. **Misjoins were not counted,** since checking even two such contigs against the genome had not ended after five minutes.

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Stolen | Barrier |
|---|---|---|---|---|---|---|---|---|---|
| Start, ingest | 10 | 31.7 | 14.0 | 18.8 | 31.6 | 45% | 14% | 18% | 20% |
| Cut | 4 | 10.0 | 7.5 | 8.2 | 9.9 | 79% | 6% | 7% | 7% |
| Correct | 15 | 63.1 | 34.0 | 41.2 | 56.3 | 41% | 26% | 19% | 14% |
| Correct again | 12 | 25.4 | 12.6 | 14.5 | 21.2 | 49% | 23% | 16% | 12% |
| Overlap | 11 | 29.9 | 10.9 | 12.8 | 18.3 | 48% | 23% | 16% | 14% |
| Layout | 15 | 35.3 | 3.2 | 5.0 | 34.3 | 32% | 18% | 21% | 29% |
| Consensus | 11 | 24.0 | 18.5 | 20.6 | 23.9 | 50% | 25% | 14% | 10% |
| Publish | 9 | 1.9 | 0.8 | 1.2 | 1.8 | 35% | 14% | 16% | 26% |
| **All** | **87** | **221.2** | **101.4** | **122.3** | **197.4** | **47%** | **22%** | **16%** | **14%** |

The tail is 75 s. The first node made 24 of them while it laid the graph out alone, though the table of causes calls that stolen time. One host that lost a third of its time made 21. Another 24 s passed after the last arrivals, half of them in the overlap, probably at its checkpoint.
