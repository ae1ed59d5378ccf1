# The known waits, and thirty steps fewer

**The problem.** [The full job](second-stages-on-240-hosts.md) took 81 and 86 s in 183 steps, and all that follows counting was no faster than the release.
Of its 80 s, 9.4 passed after the last host had reached a barrier. Pairs of figures below are for its two runs.

## The question for real hosts

One machine has no costly network, so it cannot show whether the waits below are gone, or whether moving a task pays. The tail grows with the team, so 96 hosts of 4 cores are
taken, and each gets the full job's load. The old build and the new one run in turn, and switches turn single changes off.

## The waits

| Wait | Seconds | Cause | Change |
|---|---|---|---|
| Before placing | 1.9, 1.4 | The graph's second copy left a slow host at leisure, which is 2 MB in 200 ms. The team then took a step to wait for it | It leaves at once, with up to 8 MB under way. The index's own exchange waits for it, at its end |
| In recruiting | 2.1 in the second run | A slow host did not *begin* to recruit until its third copy had arrived, at the same pace | It waits at the end of that exchange, and no copy gives way for more than 2 s |
| A loss in spelling repeated 11 s | | Likewise, one slow host kept the extensions from being whole | The same 2 s |
| The last of counting | 2.2 in the second run | Probably a host that had asked for shards. Four partners could each be granted 24 MB by a host that sends 45 MB/s, and would have counted them in half a second | A grant must be able to arrive before its owner would have finished |
| The early scatter stopped after 0.4 s on most hosts | Up to 1.5, guessed | Presence was compared with a third, but it falls that low on any host that sends | A host stops once it has received twice what it has sent |
| Answering the marks | 1.9, 1.5, for a median of 0.8 | Dealing anew gave some hosts a fifth bucket for their four threads | Nothing is dealt anew |

The causes were read from the code and the figures of the steps. Only the first two are certain.

**Dealing anew is gone** (`8d5eb8b8`). It [never showed a gain](dealing-by-presence.md), took three steps, and explains the last of these rows. Presence still steers shared passes and the root of a reduction.

**A wrong first rule for grants.** It took a MiB to cost 5 ms, as on the hosts of the trace (`767b03a5`). Over loopback that refused useful grants, and the moving straggler took 82 s for 76.
Now only a partner's first grant is sized so, and each later one by the rate at which the last has come.

## The steps

| Change | Steps that the full job loses |
|---|---|
| The last passes of cleaning are rounds of one step, among the nodes that they concern | About 17 |
| Riders also travel with an exchange: the survey of depths, the sizes for the search, the histogram for the sort, and the GC of the table | 4 |
| Nothing is dealt anew | 3 |
| Copies are waited for at the end of an exchange | 2 |
| The sizes of the fragments and the demand on the index ride on earlier reductions | 2 |
| First extensions stay with their owners | 1 |

**The rounds of cleaning are still there.** They are no longer barriers: the node that finishes the passages asks only those that have mail or suspects, down the branches of the tree that lead to them.
A step is taken so only if it concerns no more ends than the team has nodes. These were the cheapest steps, at 20 ms, so this is most of the count and at most 0.4 s.

A crew's rows now move through its members in one direction, since one hash gives a link both its turn and its member. The last joins of a row of thousands then need no network. The three crews with such rows
took 0.2 to 0.6 s each, and those with short rows 0.1.

## Why not 110

| Steps that are left | Why each needs the one before |
|---|---|
| 39 of extending | The rules ask for three passes, each with a lookup, connections, repeats and a walk over four anchors, and then for seven hops of routes |
| 16 of gluing | A round can at best halve the pieces, and a crew takes 0.3 to 0.4 s for what 48 hosts can hold |
| 8 for the chains | What an anchor knows can at best double in a round. Sampling every 16th anchor ends two rounds sooner, and needs two more to tell the others |
| 2 for each larger pass of cleaning | Both ends of a unitig must know the same before either removes it. Fetching the neighbourhood to one node takes a step for each hop too |

These were sized up and not built. The gains are guessed from the figures of the steps.

| Idea | Steps | Seconds | Against it |
|---|---|---|---|
| All nodes know the repeats, and step over them before they connect | 4 | 0.5 | The list grows with the genome, so it needs a second way beside it |
| Unitigs go to their sorted place as the gluing finishes them | 1 | 0.2 | An inbox would have to last for several steps |
| The pairs for the scaffolds travel during the rounds of the chains | 1 | 0.2 | A slow host has to send them either way |
| The genome is measured beside the writing | 1 | 0.2 | Its node writes too |
| A slow host's last waves go to others | 0 | 1.7 | The early scatter has filled part of those inboxes. The cores are 87% busy during the waves, so only the tail of counting could gain |
| A late frame takes a detour | 0 | None | In small steps, the late hosts of the trace are mostly of one column, and late by different times. That is a relay which has stalled, and no lost packet |

**A late step takes about three times the median host's work and sending,** since some host always runs at a third of the speed. Removing a barrier between two steps leaves that host with the work of both.
So a step that carries nothing is worth 20 to 100 ms, and only less work gains more.
