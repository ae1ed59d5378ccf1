# One round, few steps and any rack, on 64 hosts

**The question.** On one machine the job now sends far fewer bytes in far fewer steps. Does that halve its time on separate hosts, where the network and the slowest host decide? And what does
the loss of one host, of two or of a rack then cost? One machine cannot say: its nodes share their cores, and its network is memory. The aims are set for 64 hosts of 4 cores, and a team of over 48 relays its small exchanges,
so fewer hosts would not answer it.

**The answer.** It takes 0.71 of the time of `4f0f696`, and not half. The job outlived every loss, but one lost host costs more than the aim allows.

The job is `plant` at 2.56 Gb and 40x, with `--parts`. Each host had one pair of gzip files, and its page cache was emptied. The hosts are virtual, their network is tunnelled through their cores, and their speed drifts by a quarter within minutes.

## Undisturbed

| Hosts, seed | `4f0f696`, s | New, s | Commit | Bytes a base |
|---|---|---|---|---|
| First set, 9107 | 48.4, 43.1, 57.7 | 35.6, over 37, over 37 in turn; 34.4 before those, and 40.4 and 33.0 after | `6219e351` | 2.50 and 1.82 |
| Second set, some without AVX-512, 9108 | Void, 60.1, 50.2 | 44.3, 42.8, 35.7 in turn | `c7b49988` | 2.51 and 1.78 |

I had expected under 30 s, and let the harness end each run after 37. That cut two short. The void run reached one host 67 s late.

The first set showed that the piles took 5.6 s, and a quarter of all CPU time. Their kernel had lost its vectors under link-time optimisation, which the builds used for tuning leave out. **Time the release build.** They then took 3.8 s, on slower hosts.

At this size the genome is estimated at 2.55 Gb, where `4f0f696` says 2.38. The N50 is 19.3 kb against 11.2.

| Phase, first set | `4f0f696`, s | `6219e351`, s |
|---|---|---|
| Ingest, trim and sample | 6.5 | 7.7 |
| The first round, or the piles | 13.9 | 5.6 |
| Scatter and count | 7.0 | 6.8 |
| Link, join and clean | 9.7 | 5.2 |
| Anchor, recruit and extend | 7.7 | 6.8 |
| Spell and publish | 3.0 | 2.9 |

**The roofline.** Each host sends 3.0 GB, which takes 26 s at the [116 MB/s](trace-of-the-full-job.md#the-limit) of 240 hosts, or 17 s at the 175 MB/s that this scatter reached. Its 54 CPU seconds need 13.5 s on four cores, apart from the tunnels.
So the bytes must fall further, or travel while other phases compute. The scatter has 0.58 a base, the pairs about 0.48, the second copies 0.25, the checkpoints 0.13 and the piles 0.11. Of the 257 steps, 80 are passes of cleaning, and take 1.7 s.

## With hosts frozen for good

Each is one run at `6219e351`. The ratios are to 36.7 s, the mean of the undisturbed runs before and after, so they are uncertain by a tenth.

| Frozen | At second | Seconds | Of which silence | Ratio without that | Aim |
|---|---|---|---|---|---|
| One host | 12 | 48.1 | 2.7 | 1.24 | 1.15 |
| One host | 25 | 53.0 | 2.7 | 1.37 | 1.15 |
| One host | 32 | 49.6 | 2.8 | 1.28 | 1.15 |
| Two hosts | 25 | 50.0 | 7.9 | 1.15 | 1.2 |
| The first rack of 16, with `--rack` | 25 | 49.4 | 8.0 | 1.13 | 1.45 |

The first four have the checksum of the undisturbed runs. Of the last, only the logs were kept; they have the same number, total length and N50 of contigs. At `4f0f696` that loss fails the job.

The second of two hosts was given up 5 s after the first, and the rack 5 s after its leader. Hosts that fall silent together should be given up together.
