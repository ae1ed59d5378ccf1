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

Presence falls whenever the links' threads take processors too. So it is only compared with that of other nodes at the same moment, and a node is in a spell below two thirds of theirs.

## What follows it

- **Shares, where the receivers hold nothing yet:** for the marks, the gluing of fragments, the junctions, the last gluing, the index, the chains, the search and both sorts.
  Every reduction carries a byte for each node, and all but one or two of these places have a reduction just before. A node in a spell gets the square of its presence, as far as that leaves a sixth of the team unused.
- **The graph does not,** since it stays for a third of the job. It follows the presence of the last seconds, and the busy time as before.
- **Shared passes.** A request for tasks has the asker's presence. A node in a spell gives away nearly all of its batches, and asks in vain. In a pass that its receiving holds up, no partner
  ever got ahead of it: host 6 of the second run scanned three quarters of a share for the marks while all waited for it.
- **The early scatter.** A node stops sending below a presence of a third, since its batches can be shared later.
- **The root of a reduction** is not in a spell.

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

## Designs against the tail that were not built

| Design | Why not |
|---|---|
| A host in a spell gives up its range of the graph | Before recruiting that is cheap, and gains 1 s by the table, for a sort of 0.5 to 1.2. Afterwards its state is 290 MB, which takes it longer to send than a spell lasts |
| Independent halves in flight | A spell outlasts both halves. Each would also need links of its own, since a link carries the steps in order |
| A late frame takes a detour through a third host | Some 30 steps of a run end 0.1 to 0.6 s late on a few hosts, which I took for a time-out of 200 ms in the tunnel. But the delays have no peak there: from 120 to 300 ms, each 20 ms has 25, 22, 15, 13, 12, 13, 12, 8 and 4 steps |

## Waking threads

Every loop over tasks waited until each of the kept threads had woken, even if no task was left. On a crowded host an idle virtual core takes milliseconds to wake, and a small step has several such loops.
The caller now [waits only for those that have begun](../crates/exchange/src/helpers.rs). That has not been timed by itself, and hosts of one thread cannot show it.
