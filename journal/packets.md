# Packets

**The problem.** The network takes 4 CPU seconds of a host for each GB on 64 hosts, and 6 to 8 on 240, for the same bytes. On 320 hosts, a quiet second with 3,000 small packets took a third of a core.
So a packet may cost as much as tens of kilobytes do. A frame of 64 KiB is two packets where the largest has 60,000 bytes, and they are acknowledged.

**The question for separate hosts.** How much of a host's CPU time in a whole job goes with the number of packets, and which of these save the most: frames that fit a packet, later acknowledgements, no ping after a step, or more relaying? And does `--regroup` pay there?
One machine can count packets, but has no tunnel to pay for them. Teams of 60 hosts of one core have the links and the bytes of the full job for each core.

## The exchange alone

This is `crates/exchange/examples/all_to_all.rs` on 64 hosts of 4 cores, with messages of 2 KiB. It now prints what a GB costs the mean host, which both sends and receives it.

| Frames, KiB | 16 | 57 | 65 | 114 | 228 |
|---|---|---|---|---|---|
| CPU seconds a GB, the tunnel's included | 11.5 | 8.8, 8.7 | 10.0, 9.3 | 8.6, 8.6 | 8.7, 9.3 |

Bare TLS took 8.1, so most of the cost does go with the bytes. On one machine, with the full job's rate on each link, frames of 64, 56 and 113 KiB made 48, 32 and 30 packets for each MB.

The example also showed that the exchange takes 1.7 CPU seconds a GB on one machine, where bare TLS takes 1.0. A full frame was handed to its link's task, which had to be woken. When the thread that has filled it writes it,
the exchange takes 1.3. That was six runs of each in turn: 1.61 to 1.85, against 1.23 to 1.38.

## The whole job

Three such teams each ran all variants of one build, which had no link-time optimisation, on `plant` at 1 Gb and 40x. All 39 runs gave the same contigs. The figures are those of the mean host, with their ranges.

| Variant | Runs | Packets sent, thousands | Sent twice | CPU seconds of the host | Seconds |
|---|---|---|---|---|---|
| Frames of 64 KiB, which the link's task writes | 3 | 76.8 | 1,790 | 38.1 (37.7 to 38.4) | 61.2 (59.8 to 63.6) |
| Frames of 58 KiB | 3 | 66.8 | 1,180 | 37.4 (36.5 to 38.0) | 60.6 (59.0 to 61.5) |
| **Those, written by the thread that fills them** | 6 | 64.1 | 1,070 | 37.1 (35.5 to 38.3) | 60.6 (56.8 to 63.1) |
| That, with frames of 116 KiB | 3 | 61.9 | 1,620 | 36.3 (35.1 to 37.1) | 59.3 (58.3 to 60.2) |
| That, without the ping after a step | 3 | 65.7 | 1,190 | 37.4 (35.5 to 39.8) | 61.2 (55.8 to 65.1) |
| That, with remainders of up to 24 KiB relayed | 3 | 63.1 | 1,020 | 37.4 (36.3 to 38.2) | 58.7 (57.1 to 60.5) |
| That, with TCP's least time-out at 200 ms instead of 20 | 3 | 58.3 | 400 | 36.4 (35.7 to 37.1) | 59.3 (57.7 to 61.3) |
| The same, with late acknowledgements and no ping | 6 | 56.3 | 410 | 36.7 (34.7 to 38.1) | 59.6 (55.3 to 62.3) |
| Late acknowledgements, a time-out of 60 ms, and the ping after 70 | 3 | 55.6 | 390 | 36.2 (35.9 to 36.9) | 58.5 (57.3 to 59.5) |
| `--regroup` | 6 | 58.5 | 970 | 37.0 (35.2 to 38.3) | 58.5 (55.6 to 60.1) |

The packets are steady from run to run. The CPU time drifts by 4% with what other tenants steal, and the seconds by 10%, so no gain of time is shown.

## The choice

**Frames are whole multiples of 58 KiB, and a full one is written at once if its link is idle.** That saves 17% of the packets and about 3% of a host's CPU time. A link that has just been written to needs no ping.

- **A longer time-out is not taken,** though it saves another 10% of the packets and about 2% of the CPU time. Two thirds of the needless probes come from the 20 ms. But [that is what makes a lossy host cheap](leaving-hosts-out.md), and no lossy network was run here. 60 ms is the one to try.
- **Frames of two packets** need twice the send budget, and TCP probes with a whole packet more often.
- **`TCP_CORK`** would fill every packet, but a frame's end would wait for the next frame, and the time that [frames are on their way](../crates/exchange/src/transit.rs) would be blamed on the link. It was not built.

**A wrong guess.** From the quiet seconds I put a packet at 75 µs on each side, and the gain at 15 CPU seconds of the full job's 139. Under load it is about 55 µs for both sides together, and the gain about 4.
Why 240 hosts pay more for a byte than 64 is still not known.
