# Slow spells, and dealing by presence

## The problem

[On 240 hosts](first-stages-on-240-hosts.md), the steps after counting take 64 to 71 s, of which the median host works for 12.5. Other tenants take a half to five sixths of a host's
processors for one to ten seconds, and the host then also needs two or three times the CPU time for the same work. Some host always has such a *spell*.
Shares were set four times in a job, by speeds that were many seconds old, and a shared pass knew no speeds at all.

## The measure

A node's *presence* is the CPU time of its working threads over the time for which they were awake, with a half-life of 150 ms of work.

| Other measure | Why not |
|---|---|
| Busy time over the share | A small share has fixed costs, and a sender's work follows an earlier deal. It made node 125 take 1.9 times the mean of the recruits, after which it was last twice |
| Stolen time in `/proc/stat` | It has ticks of 10 ms, and sees neither a cgroup's quota nor other programs |
| A half-life in wall time | While one host is slow, the others wait, and nothing would be known of what is usual |

Presence falls whenever the links' threads take processors too. So it is only compared with that of other nodes at the same moment, and a node is in a spell below 0.55 of theirs. With two thirds, three draws of the yardstick took 3% longer than without any of this.

## What follows it

- **Shares, where the receivers hold nothing yet:** for the marks, the gluing of fragments, the junctions, the last gluing, the index, the chains, the search and both sorts.
  Every reduction carries a byte for each node, and all but one or two of these places have a reduction just before. A node in a spell gets the square of its presence, as far as that leaves a sixth of the team unused.
- **The graph does not,** since it stays for a third of the job. It follows the presence of the last seconds, and the busy time as before.
- **Shared passes.** A request for tasks has the asker's presence. A node in a spell gives away nearly all of its batches, and asks in vain. In a pass that its receiving holds up, no partner
  ever got ahead of it: host 6 of the second run scanned three quarters of a share for the marks while all waited for it.
- **The early scatter.** A node stops sending below a presence of a third, since its batches can be shared later.
- **The root of a reduction** is not in a spell.

Passes with inputs did not relieve a throttled host at all. Its grants waited for a processor, that was taken for the cost of sending them, and its partners stopped asking.
They now stop only if the inputs are large beside the work, which holds for the first extensions alone. With the moving straggler, the last step of the piles then took 0.6 s for 1.8, and 0.45 when calm.

Fast hosts get more only if that adds a tenth to the team's speed. And the scatter has no waves once over half of it has been sent early. In the first run they left the cores idle for 40% of 8.5 s, since
each wave waits for the slowest sender, which cannot pass on what it holds.

## What the traces promise

For each deal, these are the seconds of the slowest host in the steps that follow from it, and the same without the hosts that had lost over 35% of their processors just before. Pairs of figures are for the two runs.

| Deal | Hosts in a spell | The median host | The slowest | Without those |
|---|---|---|---|---|
| Marks | 25, 37 | 2.7 | 5.4, 9.4 | 5.0, 8.6 |
| Gluing | 12, 15 | 0.4 | 1.1, 1.5 | 1.0, 1.2 |
| Junctions | 54, 56 | 0.5 | 2.3, 2.2 | 1.6, 1.8 |
| Index and placing | 51, 64 | 2.4 | 6.2, 5.9 | 5.4, 4.2 |
| The graph, from recruiting to spelling | 51, 64 | 5.7 | 20.5, 19.9 | 19.9, 17.9 |
| The graph, if it were dealt again before recruiting | 7, 16 | 5.7 | 20.5, 19.9 | 19.3, 18.8 |

**So among 240 hosts, fresh shares gain little more than they cost,** because the next slowest host is nearly as slow. They are for teams in which one or two hosts are slow at a time.
The first build dealt the graph by the last moment too. By this table that loses, and extending took 3.4 s for 3.15 on the yardstick.

## What was measured

**On one machine the gain is within the noise, and both aims are missed.** The yardstick has `plant` at 250 Mb on 32 hosts of one core, each of which loses what a real host lost. The columns are draws of those hosts, in seconds.
Each group of rows ran in turn on a machine of its own, and all runs gave the same contigs. In a run with a star, the early scatter had guessed k right. In the first three rows, three unknown runs did.

| Build | Calm | Unsteady | Over the ideal |
|---|---|---|---|
| `7f85ab41`, on a disturbed machine | 17.7 | 23.3, 20.4, 21.6 | |
| The first build, which dealt the graph anew too | 14.0 | 24.1, 21.7, 18.9 | |
| The same without dealing anew | | 24.2, 19.0, 19.2 | |
| `9d3bc7ae`, with the choice of the root | 13.2 | 21.4, 19.2*, 18.9 | 1.38, 1.22, 1.20 |
| The same with no use of the latest presence in shares or passes | | 19.4, 19.4*, 19.0 | 1.25, 1.23, 1.20 |
| With deep spells only, and the new rule for inputs | 12.6 | 20.7, 19.4, 17.6*, 19.0* | 1.39, 1.29, 1.17, 1.23 |
| The same without dealing anew | | 20.1, 19.1*, 18.7, 20.2 | 1.35, 1.27, 1.24, 1.31 |

Each ratio rests on a single calm run, and the later builds have other work on speed too. For the first three draws [the release took](shared-scans.md#what-each-part-gains) 24.5, 22.5 and 20.7 s on another day.
So this is about 0.85 of its time, where the aim is 0.65, and 1.29 of the ideal, where the aim is 1.25. **The early scatter guessed k wrong in 15 of these 23 runs,** which costs about a second. The sample seems to lie on the border of two k.

The moving straggler ran in several copies side by side, which slowed all of them: calm runs took 49 s beside many others, and 39 beside few. Its script gave 1.69 twice for `9d3bc7ae`, and 1.57 for the last build, but there
the calm run had the more crowded time. Runs that began together give **1.8**, for an aim of 1.6. Those took 99.8 s with everything, 98.3 without dealing anew, and 99.7 without the new rules for passes either.
The steps that move did get shorter: recruiting took 3.0 s for 4.2. But which step meets the straggler decides more than that.

On 64 real hosts `9d3bc7ae` took 46.7 and 49.8 s, and the release 51.9. Cleaning and indexing took 5.4 and 6.1 s, where `910694a6` had taken 8.9 on slower hosts, and no step waited for the copies of a supplement.
Whether dealing anew gains anything on real hosts has not been measured. If it does not, it should go: it is one call in each of six places. [It has gone since](known-waits.md).

**What stands in the way.** Extending takes 2.3 s for a calm 1.5, and spelling 1.6 for 1.0. Their state is with the owners of the graph, and a spell begins after any deal. Reading takes 4.4 s for 1.8, with the early scatter.

**To try next.** A node of one thread cannot count while it sends, so waves should only harm it: the moving straggler doubles the scatter, from 5.7 s to 11.3. And at the very end, the root of a reduction
measures the genome alone for 0.3 s.

## Designs against the tail that were not built

| Design | Why not |
|---|---|
| A host in a spell gives up its range of the graph | Before recruiting that is cheap, and gains 1 s by the table, for a sort of 0.5 to 1.2. Afterwards its state is 290 MB, which takes it longer to send than a spell lasts |
| Independent halves in flight | A spell outlasts both halves. Each would also need links of its own, since a link carries the steps in order |
| A late frame takes a detour through a third host | Some 30 steps of a run end 0.1 to 0.6 s late on a few hosts, which I took for a time-out of 200 ms in the tunnel. But the delays have no peak there: from 120 to 300 ms, each 20 ms has 25, 22, 15, 13, 12, 13, 12, 8 and 4 steps |

## Waking threads

Every loop over tasks waited until each of the kept threads had woken, even if no task was left. On a crowded host an idle virtual core takes milliseconds to wake, and a small step has several such loops.
The caller now [waits only for those that have begun](../crates/exchange/src/helpers.rs). That has not been timed by itself, and hosts of one thread cannot show it.

## Found on the way

The simulator's first presences were drawn from its generator, which reshuffled every seed. Two then failed, before any of this code had run. One was [a node that left too late](bugs/node-with-a-full-disk-never-leaves.md), which is mended.
In the other, a leader with 20% of loss in a team of four was left out only after 27 s, for a limit of 20 (`a_host_that_falls_sick_during_the_assembly_is_left_out_once`). It ran up no debt for 13 s, while it led. **That is not mended.**
It showed in none of 60 other seeds, and no seed replays it, since the presences now draw nothing.
