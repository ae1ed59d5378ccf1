# The known waits, and fewer steps

**The problem.** [The full job](second-stages-on-240-hosts.md) took 81 and 86 s in 183 steps, and all that follows counting was no faster than the release.
Of its 80 s, 9.4 passed after the last host had reached a barrier. Pairs of figures below are for its two runs.

**The steps fell to 156, but no gain in time has been shown.** On 96 real hosts the job took 60 to 63 s for 59 to 67, which is within the noise.

## The waits

| Wait | Seconds | Cause | Change |
|---|---|---|---|
| Before placing | 1.9, 1.4 | The graph's second copy left a slow host at leisure, which is 2 MB in 200 ms. The team then took a step to wait for it | It leaves at once, with up to 8 MB under way. The index's own exchange waits for it, at its end |
| In recruiting | 2.1 in the second run | A slow host did not *begin* to recruit until its third copy had arrived, at the same pace | It waits at the end of that exchange, and no copy gives way for more than 2 s |
| A loss in spelling repeated 11 s | | Likewise, one slow host kept the extensions from being whole | The same 2 s |
| The last of counting | 2.2 in the second run | Probably a host that had asked for shards. Four partners could each be granted 24 MB by a host that sends 45 MB/s, and would have counted them in half a second | A grant must be able to arrive before its owner would have finished |
| The early scatter stopped after 0.4 s on most hosts | Up to 1.5, guessed | Presence was compared with a third, but it falls that low on any host that sends | A host stops once it has received twice what it has sent, or has sent 45% of its batches |
| Answering the marks | 1.9, 1.5, for a median of 0.8 | Dealing anew gave some hosts a fifth bucket for their four threads | Nothing is dealt anew |

The causes were read from the code and the figures of the steps. Only the first two are certain.

**Dealing anew is gone** (`8d5eb8b8`). It [never showed a gain](dealing-by-presence.md), took three steps, and explains the last of these rows. Presence still steers shared passes and the root of a reduction.

**A wrong first rule for grants.** It took a MiB to cost 5 ms, as on the hosts of the trace (`767b03a5`). Over loopback that refused useful grants, and the moving straggler took 82 s for 76.
Now only a partner's first grant is sized so, and each later one by the rate at which the last has come.

## The steps

| Change | Steps that the full job loses |
|---|---|
| The last passes of cleaning are rounds of one step, among the nodes that they concern | About 17, projected |
| Riders also travel with an exchange: the survey of depths, the sizes for the search, the histogram for the sort, and the GC of the table | 4 |
| Nothing is dealt anew | 3 |
| Copies are waited for at the end of an exchange | 2 |
| The sizes of the fragments and the demand on the index ride on earlier reductions | 2 |
| First extensions stay with their owners | 1 |

**The rounds of cleaning are still there.** They are no longer barriers: the node that finishes the passages asks only those that have mail or suspects, down the branches of the tree that lead to them.
A step is taken so only if it concerns no more ends than the team has nodes. These were the cheapest steps, at 20 ms, so this is most of the count and at most 0.4 s.

A crew's rows now move through its members in one direction, since one hash gives a link both its turn and its member. The last joins of a row of thousands then need no network. The three crews with such rows
took 0.2 to 0.6 s each, and those with short rows 0.1.

## On 96 real hosts

**The question** was whether the waits are gone and whether moving a task pays, which one machine cannot show, since its network costs nothing. The hosts had 4 cores and the full job's load each: `plant` at 6.4 Gb, with seed 27041.
Both builds were without link-time optimization. The new one is `02971f13` with the changes above, so it has other work on bytes too. It had no limit of 45% yet. Switches turned changes off.
The runs took turns, and all gave the same contigs. Four are `waits-096-*` in `bench/results`.

| Build | Seconds | Steps | Tail | Sent early | From ingest to counting | Index | Recruit | Extend | Spell |
|---|---|---|---|---|---|---|---|---|---|
| `7ac1799a` | 65.5, 58.9, 67.2 | 184 | 16, 12, 17 | 27, 33, 30% | 28.3, 27.0, 27.2 | 2.2, 2.0, 2.5 | 5.3, 3.1, 3.8 | 10.1, 6.0, 11.2 | 6.3, 5.3, 6.1 |
| New | 63.0, 62.8, 60.0 | 156 | 15, 17, 15 | 88, 94, 54% | 29.9, 28.7, 25.7 | 1.8, 2.7, 4.4 | 5.6, 4.5, 2.8 | 6.6, 6.8, 7.7 | 5.4, 4.7, 4.3 |
| Nobody stops sending early, and no shard moves | 62.9, 62.8 | 156 | 19, 17 | 99, 98% | 33.2, 29.1 | 1.9, 2.5 | 3.1, 3.8 | 6.4, 7.6 | 5.1, 5.1 |
| Nothing is sent early, extensions move, and grants and leisure have no limit | 67.7, 65.5 | 157 | 20, 16 | 0% | 34.0, 36.9 | 2.0, 1.7 | 3.6, 3.4 | 7.5, 5.8 | 5.1, 4.4 |
| New, with `--regroup` | 56.9 | 155 | 14 | 84% | 26.4 | 2.2 | 3.4 | 7.7 | 4.7 |

- **Sending nearly everything early loses.** The late readers then took 8 s more for 3 to 5, nothing was left to count beside, and finding the marks took 4.7 CPU seconds for 3.4, presumably for fresh pages.
  Sending nothing loses more. In one such run, a host with a full share lost half of its time during the waves. Hence the limit of 45%, **which has not been run on real hosts.**
- **The wait for the graph's copies has moved, and has not gone.** In the slowest index, a host that was being stolen from needed 1.6 s for them after it had sent its entries.
- **Recruiting has a second cause.** Its last hosts are one slow host and its partners. A request for batches took 0.1 to 0.8 s there even between usual hosts, since it queues behind the recruits, and a grant had at most 15 batches.
  A grant may now be up to six times as large if the last answer was slow, and may have 16 MB. **That has not been run on real hosts either.**
- Spelling gained about a second. Whether dealing anew had helped the index is open.

## On one machine

The yardstick is [as before](dealing-by-presence.md#what-was-measured), with another seed. The build is `9de9a70c` without waves and with the first rule for grants. Each column ran in turn, and all gave the same contigs.
The second draw had a disturbed machine, and guessed k wrong. The stragglers ran side by side, once each.

| Build | Unsteady, seconds | Over the ideal | Moving straggler, over the ideal |
|---|---|---|---|
| Calm | 12.1, 13.7, 12.5 | | |
| That build | 20.4, 23.5, 19.7 | 1.38, 1.43, 1.34 | 1.59 |
| With waves | 21.1, 25.3, 19.8 | 1.43, 1.54, 1.35 | 1.62 |
| No extension moves, as now | 20.4, 21.3, 19.0 | 1.38, 1.30, 1.30 | 1.58 |
| No shard moves | 24.5, 22.1, 18.5 | 1.66, 1.35, 1.26 | 1.60, with no limit on leisure |
| Grants without a limit | 21.1, 22.5, 18.6, with no limit on leisure | 1.43, 1.37, 1.27 | 1.49 |

So nodes of one thread get no waves, which took the scatter from 3.1 s to about 2.4 where all of it was left. Moving shards stays, for the first draw's counting took 4.0 s without it and 1.9 with it.
Moving extensions gained nothing here or on real hosts, and is last in the parent of `84de8f9e`. The aims of 1.25, and of 0.65 of the release's time, are missed. Reading takes 4.3 to 5.4 s for a calm 1.8, and only its owner can read a file.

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
