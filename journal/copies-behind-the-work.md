# Copies behind the work

## The problem

A checkpoint took two or three steps: a gathering that numbered its parts, an exchange that carried the copies, and for a replacement a
barrier before the earlier one was deleted. The default assembly on several hosts saves six. In the trace of 16 Gb on 240 hosts, the exchanges were among the 40 longest steps.
One slow host held up its four partners there for 1.7 to 3 s, and they then held up the next step. A replay of the trace gave 5 to 6 s of 93 for taking them out.

## The design

- A node writes its parts to its own disk and goes on. The copies travel by the calls that already restored lost ones.
- **No gathering.** The version follows from a digest of the team, which the survey brings, and a count of its checkpoints. Parts are numbered by rank. Nobody knows how many there are, so each
  rank adds an empty record with its own count, which is copied like a part. A version is whole if it has the tallies of all its writers, and as many parts as they add up to.
  Carried contigs and saved tasks need numbers without gaps. Their stages had a reduction just before, which now brings the counts.
- **No barrier.** Each node waits for its own copies before the thirteenth step after the save. When that step has ended, all copies of all nodes have arrived, and each node deletes what has been replaced.
  Under churn it waits before the next step. Publishing waits too, so a job that is requeued while it publishes still only publishes.
- **The graph is still waited for,** in one step instead of three, as is any replacement that makes others needless. The first build left it to the background too, and
  `the_graph_is_built_once_though_most_hosts_that_saved_it_are_lost` failed: a host that is lost as the work on the pairs begins then costs the cleaning again. That is promised not to happen, so the
  design gave way. The graph's copies took 1.3 and 1.7 s in the two traces, and those of the unitigs, the extensions and the contigs 3.6 and 5.4 s.

## Options that lost

| How to learn that all copies have arrived | Why not |
|---|---|
| A flag on every reduction and end mark | It changes every kind of step, and gives no moment by which a checkpoint is known to be safe |
| A barrier of calls along a tree, in the background | New connections and time-outs, and again no such moment |
| At the next save | The unitigs and the piles would stay on the disk through all of the work on the pairs, when it is fullest |

The twelve steps were not tuned. [On one machine](shared-scans.md#what-each-part-gains) the change shows no gain, and it has not run on real hosts.

## What it costs

A host that is lost while its copies are under way costs the work since the checkpoint before. That is counting only for the lost shards, as for any loss in the steps before.
Each part is read back and checked once for each copy, from the page cache.

## On real hosts: no deadline, and copies at leisure

The twelve steps were wrong. On 64 hosts the thirteenth took 1.7 to 2.4 s in all three runs, and on 240 it took 4.3 and 4.9, while the copies of one or two hosts arrived. The graph's copies took another 1.2 to 1.5 s, and 2.9 to 3.3.
The guess had been that small frames wait behind the copies. They do not: the passes before and after were as quick as without.

- **A supplement is waited for only before publishing.** Nothing large depends on its arrival.
- **A part leaves only while its sender waits at a barrier, and is acknowledged only while its receiver does,** or after 100 ms each. So the host that all are waiting for does next to none of that work. Each receiver has its own window.
- **The graph is indexed while its copies travel,** in a phase of its own. The team then waits for the second copy, which takes half of the bytes, and deletes the earlier checkpoints. It waits for the third before it recruits.
  Not waiting at all would break the promise above, that a loss as the reads are placed does not cost the cleaning.

That leisure was too long for a slow host, and [now has a limit](known-waits.md).

A host that is lost in the first second or two after cleaning still costs that again, as it did while the team waited. Two hosts that are lost before the third copy has arrived may now take the graph with them, and the piles are gone by then.

The team [now waits for all three](bugs/two-hosts-take-the-graph-with-them.md) at the end of the index.
