# Any rack, and any survivors

**Problem.** The voters were the first five hosts. With sixteen hosts in four racks, the loss of the first rack failed the job, though
twelve sound hosts had a copy of every batch. No group could be founded while most of the last voters were silent.

| Option | Verdict |
|---|---|
| Spread the voters over racks | Taken. It costs nothing, and a lost rack then costs only an election. It cannot help with two racks, or with racks that nobody has named. |
| Let most of the last team found a group without its voters | Taken, after 30 s or a third of the pause limit. Raft never kept a job from splitting; [succession](coordination.md) does, and is unchanged. |
| Let any nodes found one that have or can read all reads | Taken, after the same wait, for a running job that no client can add to. Two teams then give the same bytes. |
| Do that under `--serve` too, and fail `stop` whenever any node is unheard | Not taken. See below. |

**What it took.**

- A poll says how many batches of each source a node holds, so that a few nodes that lack reads found no group.
- A later group used to outrank an earlier one. One node that had been cut off would thus have deposed the leader of all others, so a group says whether a minority has founded it, and such a one gives way.
- A team that lacks most nodes looks into OUT every 10 s, since the others may finish long before it.
- With all voters silent, the other nodes of a large team were slow to find the new leader, since they try one other node for each round of the voters. The leader's polls now tell them.

**A wrong guess.** Most of a team was at first allowed to go on even if it had been out of touch and its voters now refused connections. But those
may have finished the job, which would then be run again. The three tests of that did not notice, since they watch for less than the wait.

**Why `--serve` keeps its majority.** Without it, a node that is cut off would serve for ever, keep a step of `srun` from ending, and
could answer a client of the next job at its address. `stop` would also fail for every job that has lost a host. By reading, it would save about 60 lines.

**Size.** With [the elastic team](elastic-team.md), `control` and `protocol` have grown from 4,842 lines to 4,975, without tests, comments, blanks, and the
three files about a job's identity. The aim was no growth.

They had 4,993 lines when what they did twice was unified, and 4,910 after that, with [some mended rules](bugs/rare-seeds-of-the-simulator-still-fail.md). That is still 68 too many. The files that are left out are `adoption.rs`,
`admission.rs` and `manifest.rs`. A leader now hands its successor one record, settles stops and closings alike, and answers a heartbeat in one place. One function says how far apart the hosts are, and two types are gone.

No rule was deleted. Six were candidates: handing over a debt, the witnesses against a former leader, the host that keeps falling silent, the third host for a slow link, forwarded heartbeats as a sign of a broken link, and
the finding of a cut as progress. By reading they are about 45 lines together, which would not reach the aim, and most answer a traced fault.

Eighteen rules were then given switches in the simulator. None was deleted, and with three more bugs mended there are **4,918 lines, which is 76 too many.**

| Turned off | Scripted scenarios | A sick host under load, 400 fresh seeds: failures, and mean time until it is out |
|---|---|---|
| Nothing | Pass | 4, 5.71 s |
| Handing over the broken links; leaving a group whose voters have restarted; a second poll after a slow answer; awaiting an election | Each of the four fails some | |
| The host that keeps falling silent | Seed 1312 fails | |
| Handing over a debt | | 7, 5.75 s |
| The witnesses against a former leader | | 4, 5.86 s |
| Those two and the other eleven | | 8, 5.89 s |

Of 600 fresh assemblies with a lossy host, 8 failed in each of the rows that have figures. The thirteen rules are about 75 lines, so the aim would take all of them. These seeds do not test most of the eleven,
which answer faults of one seed in many thousands, or of hundreds of hosts.
