# Fewer steps

## The problem

[The full job](tail-of-the-full-job.md) took 255 steps on 240 hosts, and each waits for the slowest host. The aim was 170, and then 100, with the same bytes.
Of those steps, 101 were rounds of five loops: gluing (twice), the passes of cleaning, the walks of open ends, routes and chains. They took 12.6 s of 93, and 14.2 of 105.

## What barriers cost there

For each run of consecutive rounds, the two traces give each host's busy time. These are the sums over all runs, in seconds:

| | Run of 93 s | Run of 105 s |
|---|---|---|
| Wall time | 12.6 | 14.2 |
| The slowest host of each round | 7.5 | 9.7 |
| The slowest host of each run, which is the least without barriers | 6.1 | 8.1 |
| The median host | 2.5 | 2.5 |

**So taking the barriers out of all these rounds could gain 1.4 and 1.5 s of waiting.** A host that is slow stays slow for longer than a loop takes.
The other 5.1 and 4.6 s are the frames of the steps, and what is still being delivered. Only fewer rounds or fewer bytes reduce those.

## What was not built, and why

All figures here are modelled on the traces.

**Conversations of all hosts,** for the last rounds of gluing and for the walks of open ends. The plan had assumed that a round costs 0.4 as much in a conversation.
But a frame on each of a host's 239 links takes about 35 ms, to judge by the 74 ms of an empty direct exchange, with its end marks and pings. A relayed step takes 30 to 44.
A conversation sends a frame and an acknowledgement for whatever has just arrived, so it is slower while a round has more than about a hundred records for each host.
The walks of open ends have tens of thousands. Below that bound, one node could finish everything in a few milliseconds, unless the work needs its owners' tables.
The walks through the k-mer table do, and they were a conversation already.

**Unitigs that belong together on one host.** Before cleaning, repeats join nearly everything into one component, so there is nothing to place. After the last pass of extension,
23 steps of 6.1 s lead from routes to spelling. With each component on one host they would be about 12. But finding the components is itself a loop of pointer jumping:
it takes 1.7 s for plain chains, and more for a graph with forks. Moving the links, the extensions and the bases adds 0.5 s, and the slowest host would still need 2.2 s
for its own share. That makes at least 4.4 s, and about 5.5 with forks. A component that is too large for one host would need the present rounds as well.

**A partner that repeats those tasks** could close some of the gap between 6.1 s and the median's 2.5. It would have to hold the state of the layout, which is 290 MB a host, and be sent every record too.
That costs 0.6 s on a host of usual speed before any round, and doubles the bytes of the slow one.

## Crews

Pieces, passages and labels need nothing from the host that has them. One node already finished them once 2 MB were left. Now up to 48 hosts do so, with 2 MB each, in one step (`36374109`).
The others hand their work over and end the step at once, so their end marks travel while the crew works. The members converse, which is cheap on so few links.
They are the hosts with the greatest shares, so a slow one is not among them.

The passes of cleaning gain most. A row of passages is spanned by pointer doubling, whose rounds do not shrink: in one pass, 14 rounds each sent the same 8 MB, for a few rows of
thousands of passages. Presumably those are the organelles, once their errors are gone. A crew joins a row as gluing does, which sends each link twice in all.

In a team of more than 48, a member may take 8 MB if every pool has 2 GB. The limit is compared with the bytes of the round before, which are about four times what is left.
The rounds that this saves took about 130 ms each, and a member needs about 65 ms more (modelled). A member reserves four times its share in its pool.

- A passage cannot know whether its neighbour is one too. So it is sent in two halves, to the buckets of its two links. Once all have come, a link that has only one half is closed.
- After some rounds of doubling, a row on a cycle has gone round it an unknown number of times. Crews therefore leave cycles to the old rounds, at the price of one step.

## Riders

A value that is not needed at once travels with the next reduction (`0a562b3f`). That merges the reductions that had only work between them, so the team waits for its slowest host once.
Riding on an exchange would need the tree of a reduction beside its end marks, and would save little more than the 12 ms of that tree. No check has moved behind its save.

The first walks of open ends also lost a step. A walk used to ask for reads only at its end, once it knew whether anything had changed. It now asks as soon as it has met a change, and at first everything has changed.

## Figures

The steps were counted on one machine, with `plant` at 20 Mb. Each pair of runs gave the same contigs.

| | `a0476b4d` | Now |
|---|---|---|
| 56 hosts with their own files, and `--parts` | 187 | 150 |

Of those 37, 12 are of [checkpoints that are copied behind the work](copies-behind-the-work.md), and of ingest. Crews save 6 at this size, where most remainders fit one node anyway, and riders and the like 19.

**One machine gains nothing, and its cleaning may be slower.** `c6169c75` ran in turn with itself plus crews of 2 MB a member and most of the riders, on `plant` at 100 Mb and 32 cores. All runs gave the same contigs.
Other tenants disturbed all but one run of each build, which is in bold. These are the seconds from linking to the end:

| Nodes | Before | After |
|---|---|---|
| 8 | 3.73, 3.64, **2.89**, 3.98 | 4.57, **2.90**, 2.95, 3.76 |
| 96 | 7.25, 5.77, **3.99**, 5.09 | 6.13, **4.25**, 5.76, 6.30 |

The medians lie within the earlier range, and the other phases of the quiet run on 96 nodes took 5% longer too. But cleaning, measured against linking in the same run, took about a fifth longer in most runs.
That would be 1% of the job. The cause was not sought. Barriers are cheap on one machine, so crews of several nodes may be worth using only across hosts.
A crew of one also gets the pieces of a gluing through the tree now, where it had a light exchange.

**The full job has not been run.** By the bytes of each round in the trace of 93 s, it would take:

| | Before | Projected |
|---|---|---|
| Passes of cleaning | 55 | 27 |
| Gluing, twice | 28 | 19 |
| Labelling the chains | 10 | 8 |
| All other steps, as counted on 56 hosts, with a trial of speed | 162 | 117 |
| **All** | **255** | **About 171** |

Starting during the tail of ingest adds a few. So 170 is not yet assured, and **100 is out of reach of this design.** Each step that is left needs the one before.
Extending takes 39, since the rules ask for three passes, four anchors behind each open end, and seven hops of routes. Each pass of cleaning needs two, since both ends of a unitig must know the same before either removes it.

The rounds that crews replace took about 2 s in that trace, and the crews' own steps should take about half of that. That is a guess until real hosts have run them.
Since exchanges relay their thin links by themselves, a round has become cheaper too, so the limit of a crew may now be too high.
