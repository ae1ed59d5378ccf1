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
