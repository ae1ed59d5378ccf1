# The first stages against the tail, on 64 hosts

**The questions.** On one machine, copies behind the work and the start during ingest show no gain, and the bytes that packing saves cost nothing there. Only separate hosts can show what they are worth.

1. With the full job's load on each host, how long does the job take beside `a0476b4d`, and where does its time go now?
2. Do HiFi and Hi-C run from end to end on separate hosts, within 4 GB each, and what would 16 Gb cost?

64 hosts are the fewest on which small exchanges are relayed as they are on 240.

## Short reads: no faster

The hosts are virtual, with 4 cores and 16 GB. Their network is tunnelled through those cores, and their speeds differ up to twofold. The sample is `plant` at 4,267 Mb and 40x, with seed 27011, as one pair of gzip files on each host.
The builds ran in turn, with `--parts` and an empty page cache. The new runs are `stages-064-*` in `bench/results`.

| Build | Seconds | Limit | CPU seconds | Steps | Tail |
|---|---|---|---|---|---|
| `a0476b4d` | 69.1, 59.4, 61.7 | | 6,500, 6,270, 6,300 | | |
| `910694a6` | 61.3, 60.3, 65.1 | 33.0, 31.8, 32.2 | 6,690, 6,510, 6,570 | 162 | 10.9, 10.8, 14.2 |

**The medians are equal, and the new build takes 4% more CPU time.** The limit is the mean host's CPU time, the tunnel's included, over its four cores. This is the first new run:

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier | The old build's median |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Ingest | 14 | 12.7 | 10.8 | 11.5 | 12.5 | 61% | 17% | 0% | 12% | 4% | 6% | 11.3 |
| Sample | 3 | 0.7 | 0.4 | 0.5 | 0.6 | 78% | 1% | 2% | 13% | 0% | 5% | 0.7 |
| Pile | 3 | 5.4 | 2.6 | 2.9 | 5.4 | 59% | 17% | 1% | 15% | 0% | 8% | 4.8 |
| Scatter | 4 | 8.0 | 7.9 | 7.9 | 8.0 | 59% | 26% | 0% | 13% | 2% | 0% | 12.2 |
| Count | 1 | 2.2 | 1.7 | 1.9 | 2.2 | 68% | 8% | 0% | 9% | 3% | 11% | 1.9 |
| Link | 2 | 1.0 | 0.8 | 0.9 | 1.0 | 57% | 20% | 0% | 13% | 0% | 10% | 1.4 |
| Join | 8 | 1.1 | 0.5 | 0.6 | 0.9 | 54% | 16% | 0% | 14% | 0% | 16% | 1.5 |
| Clean | 36 | 7.7 | 1.8 | 2.4 | 3.6 | 49% | 17% | 0% | 17% | 0% | 16% | 6.9 |
| Anchor | 8 | 3.8 | 2.7 | 3.1 | 3.7 | 55% | 20% | 0% | 13% | 1% | 11% | 4.4 |
| Recruit | 1 | 3.6 | 2.3 | 2.6 | 3.5 | 43% | 34% | 0% | 14% | 0% | 9% | 3.8 |
| Extend | 40 | 6.7 | 3.5 | 4.3 | 6.2 | 60% | 10% | 0% | 12% | 0% | 17% | 6.0 |
| Spell | 31 | 4.6 | 2.0 | 2.8 | 4.2 | 52% | 15% | 0% | 13% | 0% | 21% | 4.1 |
| Publish | 9 | 2.0 | 1.0 | 1.2 | 1.8 | 52% | 10% | 0% | 14% | 4% | 20% | 1.9 |
| **All** | **162** | **60.1** | **38.6** | **43.2** | **54.1** | **57%** | **18%** | **0%** | **13%** | **2%** | **9%** | |

The last host had used more CPU time for 4.7 s of the tail, was stolen from for 3.1, and was still in the step before for 2.1. Two hosts made half of it.

- **The early start moves work, and saves little here.** It sent 30%, 55% and 76% of the batches during the reading. Ingest, piles and scatter together took 26.1, 26.8 and 25.5 s, against 28.6, 26.1 and 28.3. Until 90% of these hosts were done, their cores were idle for only a tenth of the time.
- **Cleaning got a second slower, with under half of the steps.** Four of its seconds pass after the last host has arrived: 2.5 in the passes, and 1.3 at the checkpoint. Those steps run beside the copies of the unitigs, so their small frames probably wait behind those. That is the first thing to try.
- **The piles' tail is 2.5 s,** on one host that needs more CPU time for the same work. Its buckets are dealt before its speed is known.
- `received_bytes` no longer shows the whole scatter, since it leaves the early one out.

So on 64 hosts the work itself is most of the time, and fewer bytes and less CPU time must come next. The tail that these stages aim at is 38 s on 240 hosts, and they have not been run there.

**The contigs.** Each build gave one checksum in all of its runs, but not the same one: 985,297 contigs against 985,299, with the same N50. At 400 Mb on one machine, `34a2b893`, which has nearly all of the work on speed, gave the old bytes, and `910694a6` did not.
The new rules for heterozygous arrays lie between those two, and are the likely cause. The differing contigs were not looked at. At 40 Mb all three agree.

## HiFi and Hi-C: from end to end

The sample is `cereal` at 4 Gb in six chromosomes, with seed 27012, 25x of HiFi and 10x of Hi-C. Each host had `--memory 4G`, and took at most 1.5 GB. It is one run, `hifi-hic-064`.

It took **76 s, for a limit of 30,** in 115 steps. The 698 contigs have 4.002 Gb and an N50 of 23.8 Mb, and six scaffolds hold 99.6% of them. **They were not compared with the genome.** The alternates have 656 Mb, though the sample is inbred.

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending |
|---|---|---|---|---|---|---|---|
| Ingest, cut | 14 | 10.4 | 7.8 | 8.7 | 10.1 | 57%, 88% | 17%, 2% |
| Two corrections | 20 | 29.1 | 12.8 | 14.8 | 23.3 | 48% | 31% |
| Overlap | 12 | 13.1 | 4.6 | 5.5 | 12.6 | 48% | 28% |
| Layout | 9 | 5.8 | 0.5 | 0.7 | 5.6 | 39% | 24% |
| Consensus | 10 | 7.7 | 4.9 | 5.8 | 7.6 | 61% | 19% |
| Place and order | 40 | 7.9 | 3.1 | 3.9 | 7.5 | 52%, 20% | 29%, 20% |
| Publish | 9 | 1.1 | 0.4 | 0.6 | 1.0 | 45% | 11% |

The tail is 28 s, and one slow host made 18 of them, since reads are not yet dealt by speed. Four times the genome would take about 5 minutes, if it scaled evenly and nothing spilled.
