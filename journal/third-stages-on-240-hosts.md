# The third stages against the tail, on 240 hosts

**The questions.** With the known waits mended and fewer steps, how long does the full job take beside `a0476b4d`, calm and with a host lost? Does `--regroup` pay at this size? Are the bytes those of the run on 500 hosts?

The sample is `plant` at 16 Gb and 41.7x before trimming, with seed 27033. All 240 hosts took part. Each row is one run, filed as `waits-240*` and `many-240` in `bench/results`.

| In this order | Seconds | Limit | Steps | Half done | 90% | Tail | After the last arrivals | CPU seconds | Bytes a base |
|---|---|---|---|---|---|---|---|---|---|
| `57b78038` | 77.1 | 28.7 | 154 | 34.6 | 44.2 | 26.0 | 5.9 | 19,990 | 1.81 |
| `a0476b4d` | 102.3 | | | | | | | 20,650 | 1.85 |
| `57b78038` with `--regroup` | 81.9 | 27.7 | 153 | 34.1 | 43.6 | 30.8 | 6.7 | 20,680 | 1.60 |
| `8f286a96`, as [on 500 hosts](a-thousand-hosts.md) | 75.5 | 29.1 | 156 | 33.0 | 44.2 | 24.6 | 5.5 | 20,410 | 1.84 |
| `57b78038`, with a host frozen after 45 s | 85.9 | 32.8 | 198 | 34.7 | 44.8 | 31.0 | 9.3 | 20,460 | 1.89 |

**That is 0.75 of the release's time, where 0.6 is asked for, and 2.7 times the limit.** It rests on one run of the release, whose ingest took 31 s here and 22 [last time](second-stages-on-240-hosts.md), when the ratio was 0.91. The truth is probably between the two.
The loss cost 11%. The three runs of `57b78038` gave the same contigs, and `8f286a96` gave those that it gave on 500 hosts. The rules for arrays have since taken the N50 from 13,411 to 13,363.

| Phase of the first run | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier | The release |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start | 1 | 0.7 | 0.7 | 0.7 | 0.7 | 11% | 0% | 0% | 13% | 72% | 4% | 0.7 |
| Ingest, with 44% of the scatter | 15 | 22.0 | 10.1 | 13.0 | 21.1 | 43% | 22% | 0% | 13% | 5% | 17% | 30.8 |
| Pile | 3 | 4.9 | 2.6 | 3.3 | 4.8 | 51% | 17% | 0% | 14% | 0% | 18% | 5.3 |
| Scatter | 3 | 8.6 | 8.5 | 8.5 | 8.6 | 45% | 33% | 0% | 10% | 12% | 0% | 15.9 |
| Count | 1 | 2.6 | 0.4 | 0.9 | 2.5 | 24% | 8% | 0% | 14% | 5% | 48% | 1.0 |
| Link | 1 | 1.0 | 0.7 | 0.9 | 1.0 | 48% | 22% | 0% | 14% | 0% | 16% | 1.4 |
| Join | 8 | 1.7 | 0.4 | 0.6 | 1.3 | 40% | 16% | 0% | 18% | 0% | 26% | 2.0 |
| Clean | 34 | 5.5 | 1.2 | 2.1 | 4.3 | 37% | 18% | 0% | 18% | 0% | 27% | 11.3 |
| Index | 2 | 3.2 | 0.9 | 1.3 | 2.3 | 39% | 30% | 0% | 14% | 0% | 18% | |
| Anchor | 6 | 3.0 | 1.5 | 1.8 | 2.9 | 53% | 21% | 0% | 12% | 0% | 14% | 5.3, with the index |
| Recruit | 1 | 3.7 | 2.3 | 2.8 | 3.7 | 31% | 45% | 0% | 9% | 0% | 14% | 3.5 |
| Extend | 39 | 9.4 | 2.9 | 4.3 | 8.9 | 50% | 10% | 0% | 14% | 0% | 26% | 10.1 |
| Spell | 28 | 6.5 | 1.5 | 2.6 | 5.4 | 38% | 16% | 0% | 14% | 0% | 33% | 8.4 |
| Publish | 8 | 2.6 | 0.8 | 1.1 | 2.3 | 42% | 13% | 0% | 17% | 0% | 27% | 4.1 |
| **All, with trimming and sampling** | **154** | **76.1** | **34.6** | **44.2** | **70.2** | **43%** | **23%** | **0%** | **13%** | **3%** | **17%** | **101** |

The last host was stolen from for 15.3 s of the tail, was still in the step before for 7.7, used more CPU time for 2.5, and waited for 0.5.

## What stands in the way

- **0.6 of the release is 55 to 61 s, and nine tenths of the hosts alone need 44.** That leaves 11 to 17 s for the tail and the barriers, which take 32. Neither the CPU time nor the bytes have fallen by more than 3%: see [the kernels](restructuring-the-kernels.md) and [a host's ledger](ledger-of-a-host.md).
- **The slowest reader holds up everybody.** One host that lost a third of its time made a step of ingest last 7 s, in which the median host did nothing. Its file is on its disk alone. [It was sending its copies](what-is-left-of-the-tail.md#the-slowest-reader-was-not-parsing), and not parsing as I first thought.
- The other 19 s of the tail are spread over 150 steps, each of which needs the one before.
- Recruiting no longer waits after its last arrival: it takes 3.7 s for 6.6. The index still waits 0.9 s for the graph's copies.
- **`--regroup` saves 12% of the bytes and costs 3% of CPU time, and its median and 90% are those of the default.** It stays off. It would pay on a network that is slower than these hosts' 200 MB/s.
