# Cheap small steps on unsteady hosts

**The problem.** In [the full job](tail-of-the-full-job.md) on 240 hosts, 183 small steps took 16 s, of which the median host worked for 2. Another 7 s passed between the last
arrivals and the ends of the steps. The guess was that slow hosts, as heads of reductions and as relays, were awaited twice, and that barriers should go through the steadiest.

## What the traces say

This is the run of 93 s, without the search for overlaps, and with the clocks set by the ends of the short steps.

| Kind | Steps | Seconds | Median, ms | Of that after the last arrival | CPU ms of the median host |
|---|---|---|---|---|---|
| Gathering, light exchange | 27 | 0.7 | 22 | 10 | 2 |
| Relayed exchange | 63 | 4.2 | 46 | 9 | 10 |
| Direct exchange of under 3 MB a host | 30 | 5.2 | 150 | 24 | 59 |
| The same of 3 to 20 MB | 30 | 9.4 | 231 | 34 | 142 |

So the dear small steps are the direct ones. Each sent 239 end marks from every host, and 25 ms later 239 pings, which fell into the next step. Two dozen of them had under 8 KB for each link,
but their callers could not know that beforehand.

## Steady heads and relays: modelled, and not built

A host's delay is the time by which it leaves a reduction later than the median of its row. This is the mean over 80 steps of the worst delay among 15 heads, in ms.

| The heads are chosen | 93 s | 105 s |
|---|---|---|
| At random | 3.3 | 3.6 |
| By the CPU time stolen in the last 3 s | 1.8 | 4.6 |
| By their delays in the last two reductions | 1.5 | 2.6 |
| The same over the last ten | 1.4 | 5.7 |
| For comparison, the worst of all hosts | 15 | 16 |

The best rule gains 1 to 2 ms each way, or 0.2 to 0.3 s in the job, and the others lose in one run of the two. Fifteen hosts are seldom slow, and who is slow next is hard to foresee. The same holds for relays:
the last host's messages pass only the 15 of its row, and it has relayed those of the others by the time that it posts. Every step still waits for the worst of all 240, as a sender.

**A wrong result on the way.** Counted from the median of all hosts, choosing by past delays seemed to cut 11 ms to 2.5. The 15 "steadiest" hosts were simply the heads, which leave a step first.

## What was built

| Change | Modelled for the traces | Why |
|---|---|---|
| [Remainders are relayed](../crates/exchange/src/remainders.rs), link by link, in teams of over 48 | 0.8 and 1.4 s on 240 hosts, and 0.5 s on 64 | Those two dozen steps then cost what a relayed one of their size does. A step that sends to only a few hosts, such as a conversation among a crew, ends on 30 links and not on 239. On 1,000 hosts a link has a 17th of the bytes, so most exchanges are of this kind |
| The ping after a step's last frame is left out if the kernel has had that frame acknowledged | Not modelled | The ping serves to reveal a lost packet, and `TCP_INFO` tells for a microsecond that there is none |

Measured on one quiet machine of 32 cores, with a process of one thread for each "host", a `plant` of 60 Mb at 40x, and three runs in turn with `b3066c12`. The contigs were the same.

| | 200 hosts, before | Now | 32 hosts, before | Now |
|---|---|---|---|---|
| Seconds | 12.8, 10.1, 9.8 | 9.1, 8.8, 8.8 | 5.58, 5.38, 5.48 | 5.41, 5.39, 5.39 |
| CPU seconds | 374, 289, 283 | 264, 252, 252 | 136, 134, 133 | 130, 130, 132 |
| Frames without pings, thousands | 1,016 | 540 | 205 | 207 |
| TCP segments, thousands | 3,676 | 1,643 | 399 | 355 |

The frames show what relaying does by itself, and the segments of 32 hosts, which do not relay, what the pings do. The times were not taken apart. They include [keeping frames](renewing-connections.md) for a new connection.
Real hosts pay more for each packet than loopback does, and have yet to run it.

The first replaces `Volume::Small`, with its second send budget and the wait at each change between the two. That was a promise of the caller for the whole team. It is last in `b3066c12`.

| Other option | Why not |
|---|---|
| End every exchange over the grid, with counts of the direct frames | Large steps would get a second hop after their last host, 60 times a job |
| Light exchanges up to three times the size | They gain about 12 ms on each of 40 steps, but crews have taken the place of most of those |
| Three hops for a reduction, with the heads telling each other | A light exchange does that, and ends 2 ms sooner |
| Letting a slow sender's receivers leave a step early | The next step needs that sender too. The long cases were the copies of checkpoints, which now go behind the work |

A sender that has called `flush` in a step relays nothing in it. Its receivers may wait for its last messages before they post themselves, and a relay passes nothing on until it has posted.
