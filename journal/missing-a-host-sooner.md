# Missing a lost host sooner

**The problem.** A lost host cost 4.4 s of silence on 240 hosts, and would cost 12 s on 1,000. The leader gives a member up once its heartbeats have stopped and other members miss it too. They can miss it only
as soon as it would have pinged them, and idle links are pinged more seldom as the team grows: every 2.2 s on 240 hosts, and every 6 s on 1,000.

**What there is now.** In a team of over 48, each node pings four [watchers](../crates/exchange/src/grid.rs) six times as often. If all four have not heard it for 2 s, the leader gives it up after 2.5 s without a heartbeat.
That grows to twice the longest gap that a sound node has lately made, up to the old time-out. Smaller teams are as they were.

| Hosts | Before | Now, in a calm team |
|---|---|---|
| 64 | 2.64 s | 2.5 |
| 240 | 4.4 | 2.5 |
| 1,000, which send a heartbeat each second | 12 | 3.25 |

These follow from the constants. In the simulator, the next team of 120 hosts is at work within 3 s of a loss, and a pause of 2 s costs no epoch.

With 200 processes on 32 quiet cores, one was stopped as cleaning began, three times in turn with `b3066c12`:

| Seconds | Before | Now |
|---|---|---|
| From the stop to the verdict | 4.03, 4.01, 3.98 | 2.37, 2.34, 2.37 |
| From the verdict until the next team cleans again | 0.79, 0.81, 0.80 | 0.83, 0.82, 0.78 |

So a new team begins well within 1.5 s, though each has a sixth of a core for its 199 handshakes, and nothing was changed for that. No calm run lost a host or replaced a connection.

| Other option | Why not |
|---|---|
| 2 s, or less | The longest gap between a sound host's heartbeats was 1.5 s in four runs on 240 hosts. If one run in ten had a gap of 2 s, false verdicts would cost every job more than the half second gains the few that lose a host |
| The leader has witnesses dial the node | A host whose link is full fails that too, while its frames still arrive. It also needs calls and a state of their own |
| Heartbeats alone | They are lost on the leader's own link, or in a crowded network, while the node does its part |
| Pinging all links more often | On 1,000 hosts of one core that is 2,000 frames a second each way |

**Limits.** If one of a node's watchers is lost with it, it is missed by the old rule. So are all nodes of a team that relays, where many share each host.
Raft's heartbeats also slow down beyond 250 nodes, so a team of 1,000 takes about 7 s to replace a silent leader (by reading). That has since been [cut to 2.8 s](cheap-losses.md).
