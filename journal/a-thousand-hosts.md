# Towards a thousand hosts

**The questions.** Does the full job finish on 1,000 separate hosts of one core, with the same bytes, and what grows with the team? One machine cannot say, since its 1,000 nodes relay, while separate hosts link all to all.

**1,000 hosts could not be had: 500 were the most.** So the job ran on 500 of two cores, once with one node on each, and once with two nodes that each kept to one core. That is a team of 1,000 with 999 links a node, but with half as many
hosts to be slow, and with each tunnel between two hosts shared by four links. A trial on 320 hosts of one core came first. Each figure is one run, `many-*` in `bench/results`.

| `plant` at 40x, with `--parts` | Commit | Seconds | Limit | Steps | Half done | 90% | Tail | After the last arrivals | CPU s a Gbase | Bytes a base |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 Gb, [240 hosts of 4 cores](third-stages-on-240-hosts.md) | `8f286a96` | 76 | 29 | 156 | 33 | 44 | 25 | 6 | 31 | 1.84 |
| 5.1 Gb, 320 hosts of 1 | `7ac1799a` | 83 | 34 | 164 | 41 | 52 | 23 | 6 | 34 | 2.03 |
| The same 16 Gb, 500 hosts of 2 | `8f286a96` | 99 | 33 | 156 | 41 | 51 | 36 | 8 | 32 | 1.90 |
| The same 500 hosts, as 1,000 nodes | `8f286a96` | 123 | 38 | 154 | 43 | 57 | 49 | 12 | 37 | 2.08 |

**All three runs of 16 Gb finished in one epoch, with the same checksum of the contigs.** The last two took 1.3 and 1.6 times as long as the first, where the aim is 1.3. Their largest nodes had 1.7 and 1.1 GB.
The median node takes a quarter longer, half of it at the start. What grows most is the tail, since more hosts give more chances that one is slow. This is the team of 1,000:

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier | As 500 nodes |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start | 1 | 7.1 | 6.7 | 6.9 | 7.0 | 12% | 0% | 0% | 18% | 66% | 4% | 4.2 |
| Ingest | 15 | 19.3 | 7.2 | 10.5 | 17.5 | 41% | 20% | 0% | 21% | 0% | 18% | 17.0 |
| Pile | 3 | 5.2 | 2.1 | 3.0 | 5.0 | 40% | 23% | 0% | 18% | 0% | 19% | 4.2 |
| Scatter | 3 | 15.2 | 14.6 | 14.8 | 15.1 | 38% | 38% | 0% | 15% | 6% | 2% | 12.5 |
| Count | 1 | 4.2 | 0.5 | 1.1 | 4.0 | 24% | 17% | 0% | 24% | 0% | 35% | 3.0 |
| Join | 8 | 3.6 | 0.4 | 0.8 | 2.5 | 29% | 20% | 0% | 24% | 0% | 27% | 3.0 |
| Clean | 32 | 15.4 | 1.0 | 2.5 | 12.5 | 26% | 19% | 0% | 27% | 0% | 27% | 9.6 |
| Anchor | 6 | 4.5 | 1.4 | 2.2 | 4.2 | 38% | 21% | 0% | 23% | 0% | 19% | 3.4 |
| Recruit | 1 | 5.8 | 2.5 | 3.0 | 5.8 | 31% | 36% | 0% | 22% | 0% | 11% | 4.9 |
| Extend | 40 | 17.7 | 2.8 | 5.0 | 16.0 | 37% | 17% | 0% | 21% | 0% | 25% | 13.3 |
| Spell | 28 | 10.7 | 1.4 | 3.2 | 9.0 | 29% | 17% | 0% | 24% | 0% | 30% | 10.1 |
| Publish | 9 | 3.8 | 0.7 | 1.0 | 3.0 | 35% | 16% | 0% | 26% | 0% | 22% | 5.3 |
| **All, with four short phases** | **154** | **117.5** | **42.5** | **56.5** | **105.8** | **37%** | **25%** | **0%** | **22%** | **0%** | **16%** | **95.6** |

The last node was still in the step before for 20 s of the tail, was stolen from for 15, waited for 9, and used more CPU time for 3.

## What was found

- **A busy reader passed for a silent link.** I forgot `--parts` in the first trial, so 319 hosts sent 5 Gb to one core. Its one thread for reading links waited for the disk, and a link's turn came after 4 s. That counted as silence,
  though the kernel had had data 0.3 s before. About 1,200 connections were replaced, until one "delivered nothing either" and ended the epoch. The next epoch began to do the same. [Hi-C on 64 hosts](hifi-and-hi-c-on-64-hosts.md) met it too.
  A link [is now silent](../crates/exchange/src/transit.rs) only until its reader is woken, whenever that one runs. Asking the kernel for unread bytes would miss those that TLS holds. The gathering has not been run again on so many hosts.
- **Pings came in bursts.** All links fall idle at the end of a step, so 6 s later 1,000 nodes sent a million pings at once. They were up to a second late, where half a second was allowed. At 25 s that caused 123 replacements, and held an empty step for 3.6 s.
  Each link of a large team now has an interval of its own, between three quarters of the old one and all of it, and the allowance grows with it. The gain has not been measured on hosts.
- **Relaying everything gains nothing on 320 hosts.** With `--relay`, publishing began after 85 s, against 87 directly. It was not tried on 500.
- **The start** takes 4.4, 4.2 and 7.1 s, and is mostly idle. About a third each goes to finding a leader, gathering and connecting. The network of these hosts delays the first packet to a peer, and no later delay of that kind showed.
- Some steps are held for 1.2 to 3.4 s by a host that lost little to other tenants: three of them with 500 nodes, and seven with 1,000. Bursts of pings may explain some. Their cause was not found.
