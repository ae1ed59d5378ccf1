# When to leave a host out

**Problem.** At `8f81d83` each node [probed](coordination.md) its disk and a few partners once a second, and a host whose
probes took five times the median's was left out. That was tuned on 8 hosts. On more, the job's own traffic fills the links:
64 sound hosts had 7, 0 and 5 evictions in three runs, and 240 had 16, which took the job from 147 s to 278. The same rules
missed a host that stuttered, and evicted a node that spent 10 s on one shard.

## Options

| Option | Why not, or why |
|---|---|
| Longer limits for the probes | They would still measure something other than harm, and suit one size of cluster |
| Time the end marks at each barrier | Exact, but blind to back-pressure and to acknowledgements, where a thin link or a slow disk does its harm. Not built |
| **Each heartbeat says whom its node is waiting for** | Chosen. It covers barriers, back-pressure, second copies and clients, and adds two atomic stores to a step's last frame |

## The rule

- **Blame.** The leader follows the waiting from each member to where it ends: at a node that is silent, that waits for nobody
  or that waits for its own disk, or at a link, both of whose ends are then blamed.
- **Excuses.** Back-pressure always collects at the slowest host, even if the next is hardly faster, so waiting alone proves
  nothing. It does not count while that host computes, or moves data at half of the best speed that a usual member has
  reached. Nor does it count for the reader of a source, or for the publisher.
- **Debt.** A host's debt grows while the team loses more than a third of its time to it, or more in a small team.
- **Cost.** An epoch costs one link time-out, which grows with the team, plus a quarter of the time that the job has worked.
  A host goes when its debt exceeds that, and stays out for ten times as long unless its reads are needed.
- **Silence.** A silent member is given up after 2.5 s (4.4 s at 240 hosts) only if the team is waiting for it. Otherwise it
  gets four times as long, since its heartbeats may merely be lost.

The root of a reduction now takes turns. With a fixed root, a fault of its link looks exactly like a network that is bad for all.

## On 64 hosts

Virtual machines of 4 cores, whose processors differ and whose network is tunnelled through their own cores. Each has 1.67 Gbases
of `plant` as gzip pairs. Seconds run from the last start to the median exit. The runs are `sound-064-*` and `sick-064-*` in
`bench/results/`. The second column has other speed-ups too, and CUBIC with a shorter retransmission time-out. All runs of one
build on the same reads gave the same checksum. A lossy host, or one with a slow disk, had no reads of its own.

| Fault | First version, `4d9e847` | `65846e1` | Bar for the latter |
|---|---|---|---|
| None | 51.8, 52.7; no eviction | 34.1, 37.6, 36.3, 33.7, 32.2, 30.8; no eviction | no eviction |
| 1 Gbit/s and 0.1% loss for all | 155; **one eviction** | 57.1, 58.3, 60.1; no eviction | no eviction |
| One host loses 20% of its packets | 97.5; left out | 72.7; **neither named nor left out** | 78 |
| One disk does 20 operations a second | | 38.6; neither named nor left out | 78 |
| One host is stopped in counting, or cut off in anchoring | 54.2; given up after 4.6 s | 39.3; given up after 2.7 s | 78 |

In the nine runs without a fault, no debt reached 1 s, where an epoch costs 5 s at least. The longest gap between heartbeats was 1.6 s.
One run of 1,000 nodes on a machine with a load of 90 had no fault and no debt of 1 s. [Two runs on 240 hosts](sixteen-gigabases.md) had no eviction.

`973f59a` takes 39.3 s on another 64 hosts, which makes the bar 88.6. With the lossy host it took 77.8, and with the slow disk 77.5, of which 34 went
by before that node had joined. Each was named in the log, and neither was left out (`sick-064-lossy-b`, `sick-064-disk-b`).

## Old against new, on 8 hosts

The same machines, with 0.33 Gbases each. Four jobs of each build ran side by side under the same schedule.

| Fault | `8f81d83` | `65846e1` | Bar |
|---|---|---|---|
| None | 6.2, 6.1, 7.6, 7.4 | 5.8, 7.0, 5.7, 5.8 | |
| One host is stopped for 2 s in every 2.3 | 38.7, 32.0, 38.8, over 40 | 16.1, 15.1, 13.9, 15.4 | 21.4 |
| The only host with a file fills its state disk | unfinished after 25 | 9.6, 10.4, 9.6, 11.0, after three faults | a few epochs |
| One host loses 20% of its packets, and has a lane | **13.3, 12.9, 12.5, 13.6** | 24.0, 24.4, 21.1, 22.0; never left out | 21.6, 24.0, 21.4, 21.6, plus its lane |
| One disk does 20 operations a second | 13.7, 11.5, 11.7, 13.5 | 12.9, 13.5, 19.6, 21.5; never left out | 21.4 |
| One broken link | 13.3, 12.4, 13.1, 12.4 | 12.6, 13.6, 12.4, 13.2 | |
| One host is cut off for good | 11.2, 10.3, 11.7, 10.4 | 11.5, 10.5, 9.5, 10.0 | 21.4 |
| That host exits, after it can ask again | not within 22 s | after 10 to 11 s | 15 |
| Four and four, for 15 s | only the far side is lost | only the far side is lost | nobody else |

**The probes were better for a lossy host.** With retransmissions after 20 ms, such a host delays each barrier for less than the
time between two heartbeats. The reports that the leader follows are then from different steps, and the blame is scattered.
Having each step pass on the name of its latest member would cure that; it was not built. Since these runs, a host is also named
when the time lost to it stands out, whether or not it is left out.

The slowest run with a slow disk spent 10 s before that node had joined. It then cost 2 to 3 s, all in publishing, which is
less than an epoch. The old code did not blame a node for its partners in this partition either.

On hosts of 2 cores, `c578a45` tolerated half of the time and took 24 to 29 s with the stutterer and 32 to 43 s with the lossy
host, against 12 s undisturbed. That is why a third is tolerated now.

## What went wrong on the way

- **A sound host was evicted at 1 Gbit/s.** One connection crawled at 0.5 MB/s for 12 s while all else was idle, and its two ends ran
  up the same debt. Sockets in such runs show BBR pacing at a small fixed rate, as it does when it suspects a policer. Two hosts that
  have cost the same time now get a new connection first.
- **A new leader took the sick one back at once,** since only the old leader knew of the quarantine. It is now in Raft.
- **Bystanders were blamed** in a circle of three that waited for each other. Only the links of the earliest step count now.
- **A stream hid its waiting.** A batch that is lost between the client and its primary is seen by no node, so the client now reports too.
- **Speeds over a quarter of a second** were two or three times what the link carries, as buffers emptied. They are averaged over one.
- **The simulator's first congesting links** fixed a frame's arrival when it was sent, so a connection crawled on a link that had
  fallen idle, and sound hosts were evicted. Ports now share their rate anew in every turn.

## The code

Each part of the coordinator now owns its state, reads a shared roster and returns orders, which one file carries out.

| The coordinator with its measuring, without tests | `8f81d83` | `65846e1` |
|---|---|---|
| Fields of `Coordinator` | 25 | 11 |
| Files that change them | 9 | 1 |
| Time constants | 12 | 8 |
| Lines that are not comments or blank | 1,302 | **1,632** |

The aim was fewer lines, and it was missed. Blame and debts take twice what the probes did, resuming has gained rules, and parts
that own their state need more words to pass it around.

## What remains

- A hot owner whose connections are each limited by their window can look like a slow host. That probably explains one
  seed of the simulator, in which a sound host with two of the five nodes was left out.
- If the same slow link is all that the team waits for, even after a new connection, either of its ends may be left out. In one of
  5,000 fresh seeds (813061 at `7594b97`: three hosts, two hops), that was the sound end.
- A program that spins for ever counts as computing, so it is neither left out nor timed out.
- The cost of an epoch is a guess from the time worked. It does not know which checkpoint is the latest, or that the job is about to end.
- A node that was out of touch for 2 s, and then finds most voters gone for 10 s, gives up even if they had only crashed.
