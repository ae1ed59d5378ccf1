# What a lost host costs, and what a new team need not wait for

**The problem.** One host that is lost for good among 64 should cost 1.1 times the wall time on average, and 1.2 at worst. On 240 hosts, a loss in cleaning cost
2.5 s of silence, 0.8 s for the links and 2.0 s in ingest before any work was repeated.

## Where the time went

These are 32 hosts of one core, each with its own lane of `plant` at 192 Mb, on a quiet machine with `7f85ab41`. A step counts with the CPU time of its dearest host, and
4 ms for each MB that this has sent or received. By that measure the calm job takes 23 s. Each figure is from one run.

| The host is lost | What the new team does before it is where the old one was, in seconds |
|---|---|
| In any phase | 0.3 in ingest, in which the lost host's partners copy the batches of its files and all others wait |
| In the piles | 0.4 for the lost lists, 0.25 to count them all again. And whatever was scattered during the reading is dropped |
| In joining | 1.45 to cut the lost shards again, of which the mean host needs 0.85; 0.15 to count them; 0.8 to link and join |
| In recruiting | 0.2 to deal the graph out, 0.55 for its checksum, 0.6 for the index and the placements, 1.0 to recruit |

So no single repeat is large, and the silence is the largest item.

## The changes

| Change | What it gains by itself |
|---|---|
| The copies of a file that is gone come first among those that are restored behind the work | The wait in ingest: 0.3 s of the 23 here, and most of the 2.0 s on 240 hosts |
| A later team takes the early scatter over. Its batches are agreed on as ingest ends, and no longer as the scatter begins | After a loss in the sample or the piles, 30 to 76% of the scatter's bytes are not sent again. On 64 hosts that is 2.5 to 5 s (calculated) |
| A node leaves out of its hello the sources and arguments that the new leader has | With 1,000 hosts that name their own files, the leader is sent about 1 MB for 300 (calculated) |
| Raft's heartbeats slow down from 625 hosts on, and not from 250, unless the nodes crowd one machine | With 1,000 hosts an election takes up to 2.8 s for 7 (by the constants) |
| TCP's time-out is at most a second | On 240 hosts, a link from a starved host had a time-out of 7 s, and the whole team waited for it. It has not run there since |

**Is the first one less safe?** The copies arrive no sooner if the team stands idle, but they now share the links with the job. The other half of the lost copies were always restored in
that way: those of batches whose reader has the only other copy, and the file. Under churn the team still waits.

## What was not taken

| Option | Why not |
|---|---|
| Counting the former leader's real silence, in place of two fifths of the time-out | It gains 0.3 s. But hosts that are lost with the leader are then given up in an epoch of their own, which `hosts_that_fall_silent_together_cost_one_epoch` caught in 6 seeds |
| Keeping the waves that a sender holds | All batches must be cut again for the lost shards anyway |
| Spreading the restored copies over all hosts | Any two hosts would then share batches. See [outliving two hosts](any-two-hosts.md) |
| A shorter silence | See [missing a lost host sooner](missing-a-host-sooner.md). Starved hosts were silent for up to 1.8 s in the latest runs on 240 |

## Two seeds of the simulator

**Seed 5040 of `links_that_the_job_itself_fills_cost_no_host`** did not end in time. The sample's exchange took 210 of its 227 s, since each window of 37 bytes was a message with a head of 16.
One node had three of the 15 batches, and sent alone for the last 40 s. Windows now have only the bases within their radius, and share messages. The job ends after 100 s.

That made seed 6 fail, though it became faster, from 252 s to 154: the limit follows the bytes of the fullest link. There the root of the sample's reduction sent 28 kB to each of 15 others, in 15 s.
Such a result is now [passed on](../crates/exchange/src/team/fan_out.rs) by one child in each group, which takes 6 s. In both seeds the leader still changes every few seconds, since Raft's heartbeats wait in the queues.

**Seed 61031236** has a node that is cut off, with a failing disk, and goes on alone. As a new leader it took for progress what it had reached before, and so renewed its pause limit. It now begins with how far its own node has been.
