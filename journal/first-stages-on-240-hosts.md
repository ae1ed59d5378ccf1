# The first stages against the tail, on 240 hosts

**The questions.** The first stages aim at a tail that [64 hosts hardly have](first-stages-on-64-hosts.md). What do they gain on 240, and where does the time go now?

The hosts are as in [the trace of `a0476b4d`](tail-of-the-full-job.md), but other tenants stole more: 4 to 5% of the median host's time, 13% of a host at the 90th percentile, and up to 52%.
The sample is `plant` at 16 Gb and 40x, with seed 27021. The runs of `7f85ab41` are `stages-240-*` in `bench/results`, and gave the same contigs.

| In this order | Seconds | Limit | Half done | 90% | Tail | Steps |
|---|---|---|---|---|---|---|
| `7f85ab41` | 114.0 | 28.7 | 39.1 | 51.8 | 46.2 | 166 |
| `a0476b4d` | Over 121 | | | | | |
| `7f85ab41` | 115.8 | 32.6 | 36.1 | 50.7 | 49.2 | 166 |

The old build was still spelling when its time slot ended, and would have taken about 127 s. **So the first stages gain a tenth, where the model had promised 30%.**
The limit is the greater of the mean host's CPU time over its cores, the tunnel's included, and of its bytes over the best rate that its link showed. This is the first run:

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier | The old build |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start, ingest | 15 | 21.9 | 13.9 | 16.4 | 21.3 | 41% | 28% | 0% | 15% | 4% | 12% | 26.2 |
| Sample, pile | 7 | 7.9 | 3.3 | 4.0 | 7.4 | 51% | 14% | 0% | 21% | 0% | 14% | 6.9 |
| Scatter | 4 | 9.1 | 8.5 | 8.7 | 9.0 | 28% | 20% | 0% | 11% | 40% | 1% | 15.7 |
| Count | 1 | 2.9 | 0.9 | 1.2 | 2.9 | 43% | 10% | 0% | 18% | 0% | 29% | 1.5 |
| Link | 2 | 1.2 | 0.8 | 0.9 | 1.2 | 45% | 21% | 0% | 18% | 0% | 17% | 2.1 |
| Join | 8 | 2.1 | 0.4 | 0.8 | 1.7 | 30% | 13% | 0% | 21% | 0% | 36% | 3.1 |
| Clean | 39 | 15.8 | 1.5 | 2.9 | 7.7 | 29% | 17% | 0% | 23% | 0% | 31% | 19.8 |
| Anchor | 8 | 6.2 | 2.2 | 2.9 | 5.9 | 43% | 21% | 0% | 18% | 0% | 18% | 10.5 |
| Recruit | 1 | 5.1 | 2.4 | 3.2 | 5.1 | 26% | 40% | 0% | 16% | 0% | 19% | 9.2 |
| Extend | 40 | 18.5 | 3.0 | 5.3 | 16.6 | 35% | 9% | 0% | 23% | 0% | 33% | 18.7 |
| Spell | 32 | 19.0 | 1.6 | 4.4 | 16.7 | 22% | 10% | 0% | 22% | 0% | 46% | |
| Publish | 9 | 3.2 | 0.8 | 1.2 | 2.7 | 36% | 11% | 0% | 23% | 0% | 30% | |
| **All** | **166** | **113.0** | **39.1** | **51.8** | **98.0** | **36%** | **21%** | **0%** | **18%** | **6%** | **20%** | |

The shares of the first two rows are those of ingest and of the piles.

## Why the last were last

The last host was stolen from for 21 s of the tail, was still in the step before for 21, and used more CPU time for 4. Another 15 s passed after the last had arrived.

- **The copies of checkpoints were still waited for,** twelve steps later or when they replaced others. One slow sender then held all hosts for 4.2 and 2.3 s, and for 4.9 and 2.7 s in the second run.
- **Shares followed noise.** In recruiting, hosts received from 31 to 1,071 MB, where the mean was 565. The one with the most was then last in several steps.
- **The early scatter waits for its slowest sender and receiver.** It took 10.9 and 18.5 s, of which the median host worked for 5.9 and 7.8. In the waves that followed, two fifths of the cores were idle.
- **One host sat idle for 7 s** in one step, whose slowest sender had most of its time stolen. That sender had some 1,400 time-outs of TCP by then, so its back-off is the likely cause.

A third run lost a host in cleaning, and was not run to its end. The verdict took 2.5 s, the new links 0.8, and ingest and restoring 2.0.

## What cannot work

The 139 steps after counting took 71 and 64 s. The median host worked for 12.5 of them, and the slowest host of each step for 41 and 40 in all. These figures replay the two runs without some hosts, and leave out what that would cost.

| Left out after counting | None | 5% | 10% | 20% | 33% | 50% |
|---|---|---|---|---|---|---|
| The hosts that had been stolen from most until then | 41, 40 | 39, 37 | 37, 37 | 32, 36 | 31, 34 | 28, 31 |
| Those that would be, as a bound | 41, 40 | 39, 38 | 32, 35 | 29, 32 | 27, 30 | 25, 27 |

The others would have to do the work of those, which takes the gain back. The time stolen from a host in one run and in the next correlate by only 0.5.
If each part were done by two hosts and the first answer taken, the slowest would need 23 and 21 s. But each would have two parts to do.

## What a late step costs

After counting, a step took about 0.12 s, plus 12 ms for each MB that a host sent. A CPU second of each host cost 0.8 s. So less work there gains three times its share of the limit.
