# Shared scans

## The problem

A fast node could take batches from a slow one, but in the trace of 16 Gb on 240 hosts the slowest still did 97% of a mean share of the scan for marks. A thief asked each partner for one
batch, and waited for all answers, the slow one's included. And only four passes were shared at all: placing, recruiting and the last step of the piles were not.

## The design

`Team::share` is the one way to pass over tasks that can move. `Context::scan_reads` and the pairs' `Batches::scan` are built on it.

- **Levelling, not stealing.** A batch has two holders, and under 48 hosts a host has two partners. If they helped only once they were idle, a host at a quarter of the speed would make
  the pass take 3 / 2.25 = 1.33 times as long however large the team. So a node tells each partner what it has left whenever its own backlog has shrunk by a quarter. It is granted a third of the
  partner's lead, does those first, and thereby falls behind its other partner, which takes some of its own. No speed is measured.
- **A third, not half.** Two partners that each take half of what is left leave the owner a quarter. Tasks are never granted on, so an owner that recovers cannot take them back. For the same reason a grant has at most eight tasks for each thread.
- **Each partner has an asker of its own,** which asks again while the last grant is still being worked on.
- **Inputs travel with the grant:** the answers to a batch's marks, or its placements. That costs the owner time, so it grants those only if it has a quarter more left. Their room is reserved
  in the pool beforehand, and a node that would have to spill for it neither gives nor takes.
- **A batch that moves in placing stays with its taker,** which has its positions from then on.
- **Each task is done once.** The owner is the only granter, and a request without an answer ends the epoch. Every node adds up a checksum of the tasks that it has brought and subtracts those that it has done.
  The sum rides on the reduction after counting, and must be zero. The pairs have totals of their own.

The first build took a request for one that comes once, as TLS makes sure. Seed 1193 of the simulator repeated a frame, the second grant was lost, and the total of the placed pairs stopped the job.
Requests are now numbered, and one that comes again is refused.

## What is not shared

| Pass | Why |
|---|---|
| The spans of scaffolds | It reads only placements, at 0.5 ms for a batch. Those are about 0.4 MB, which cost 1.5 ms to send on the hosts of the trace. It follows where placing has left the batches |
| The second join, without distant pairs | Only a batch's owner knows which of its pairs to hide |

## What each part gains

This is the yardstick of unsteady hosts: `plant` at 250 Mb on 32 hosts of one core, each of which loses what a real host lost to other tenants. The three figures are three draws of those
hosts, in seconds, on a quiet machine. All runs gave the same contigs. Each part was switched off by itself in one build of `51692994`. The first two rows are from another machine of the same kind.

| Build | Calm | Unsteady | Over the ideal |
|---|---|---|---|
| `a0476b4d` | 12.5, 12.2, 12.4 | 24.5, 22.5, 20.7 | 1.67, 1.55, 1.41 |
| Copies, scans, shards and shares, before the early start and the last two rules of [the shares](unequal-hosts.md) | 13.5, 12.6, 12.6 | 23.0, 21.5, 19.1 | 1.46, 1.44, 1.27 |
| `51692994` | 12.7, 12.5, 12.8 | 24.6, 21.7, 19.7 | 1.65, 1.47, 1.29 |
| No scan is shared | | 24.2, 22.6, 21.4 | 1.63, 1.52, 1.40 |
| No shard or extension moves | | 23.0, 19.6*, 19.8 | 1.54, 1.32*, 1.30 |
| Each checkpoint is waited for | | 21.9, 19.2*, 19.7 | 1.47, 1.30*, 1.29 |

In the runs with a star the early start had done most of the scatter, which is worth 1.7 s. The aims were 0.65 of the baseline's time and 1.25, and both are missed.

Whole runs differ by more than any one part gains, mostly in extending and spelling, which take from 3.5 to 5.7 s by the luck of the shares. The phases say more:

| Part | Phases | Without | With |
|---|---|---|---|
| Shared scans | Sample, pile, scatter, anchor, recruit | 7.8, 8.6, 8.0 | 7.2, 6.2, 6.9 |
| Moving shards | Count | 3.1, 2.1, 2.5 | 1.9, 1.8, 1.9 |
| Moving extensions | Extend | 2.7, 3.1, 2.1 | 3.8, 3.4, 2.0 |
| Copies behind the work | Clean, extend, spell | 6.5, 7.0, 5.1 | 8.1, 7.1, 5.1 |

So the scans gain about 1.1 s and the shards 0.6. **Moving the extensions and copying behind the work show no gain here, and may lose.** Where a core is all that a host has, a copy in the background takes it from
the work. Their case rests on the traces of real hosts for the copies, and for the extensions on the moving straggler, where that phase took 9.2 to 11.6 s for the baseline's 12.5 to 13.0.
Both need more draws, and a run on real hosts.

Calm hosts take about 2% longer than with the baseline, mostly in cleaning. The cause was not found, and the build has other changes too.
One calm machine with eight nodes took 10.8, 10.8 and 11.1 s. Without shared scans and waiting for each checkpoint, it took 11.1, 11.0 and 11.1.
