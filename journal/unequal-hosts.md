# Unequal and unsteady hosts

## The problem

Every host was dealt the same bytes to read, to save and to count. Shares by measured speed could only shrink, and moved at most a ninth of the work. So a host of one thread
among seven of four doubled a job's time, and three large hosts among eight gained nothing.

## Shares by capacity

The gathering that begins an epoch now brings each node's threads and pool.

| Work | Dealt by |
|---|---|
| Files that one host reads, and the first copies of sliced ones | Threads |
| Second copies, which decide who can scan a batch | The partners' threads |
| Scans | Nothing. [The holders level](shared-scans.md) what they have left for each thread |
| Marks, shards, and all that is spread by a hash or by id | `count/apportion.rs`: threads, times the measured pace of a thread, within the memory |

A node whose share would not fit in its pool gets what fits, but at least two thirds of its share by speed, since spilling costs less than leaving its cores idle. That figure is a guess.
The least memory is checked for an even share. So a node gets over nine eighths of that only if its pool holds it, or is as much larger than the smallest one.

A thread counts as fast only from 1.5 times the median. With the same tolerance on both sides, 11%, the steps after counting took 8 to 15% longer on 32 calm hosts than with the baseline.

## Caution

How well can shares follow other tenants? The model takes the stolen time of each of the 240 real hosts, in ticks of 250 ms. It sets shares by the mean speed of the last few ticks, raised to a power,
and then runs steps of two ticks of work, each of which waits for its slowest host. The table has the time over that of calm hosts, for the 32 of the yardstick.
Perfect sharing would give 1.2.

| Work ahead | Even shares | Last 2 s | Squared | Last 8 s | Squared | Fourth power | Last 32 s, squared |
|---|---|---|---|---|---|---|---|
| 2 s | 3.06 | 1.88 | 1.71 | 1.98 | 1.74 | 1.76 | 1.97 |
| 6 s | 3.06 | 2.06 | 1.89 | 2.09 | 1.84 | 1.83 | 2.02 |
| 20 s | 3.02 | 2.17 | 2.09 | 2.15 | 2.03 | 2.07 | 2.03 |

On all 240 the middle row is 3.11, 2.25, 2.18, 2.26, 2.19, 2.21 and 2.28. So a slow host should get about the square of its speed, since it is often much slower than its mean. That is built, up to 8% of the team's capacity.

The table also shows that **fresher speeds are worth little**: the best window for each horizon gains 2% over one of 8 s, which is about what cleaning already gives. So speeds do not ride on end marks, and shares
are still set four times. Whatever is dealt in advance takes twice as long as on calm hosts. Only work that moves does better.

## Shards that move

Counting is the largest work that is dealt in advance. Once the scatter is over, it is a shared pass whose inputs are the shards' super-k-mers, among ranks that are one or three apart.
The taker owns the shard from then on, which the gathering after counting tells everybody.

Binding each wave's shards late was not built. In the trace of 240 hosts the scatter and the count leave 13% of the cores' time idle, stolen time included, so it could gain at most 1 to 2 s of 93.
It would need an agreement in the middle of a step for each wave. And it deals by past speed, which the table above shows to be the weaker tool.

## First extensions that move

The consensus is the longest step on the graph, and it is dealt by shares that were set several seconds before. It is now a shared pass too, at the cost of one step that brings the extensions back.
On the hosts of the trace, whose network runs through their own cores, sending a bucket's reads costs 1.5 times as much as extending it. So every pass with inputs has one more rule:
a partner whose grant took longer to come than one of its threads would have needed for it is not asked again. That rule has not run on such hosts. [Extensions no longer move](known-waits.md).

## Slow twice

At first every measurement was believed. With a straggler that moves every 4 s, three of eight hosts then had a quarter of a share, all of them recovered, and the others half as much again.
Cleaning took 9.1 to 9.7 s, against the baseline's 6.6 to 8.6. Now only the better of the last two paces is believed in full. What goes beyond it, the squaring included, may cost the team a ninth.

In the model above, with 20 s of work ahead, the baseline's rule takes 2.22 times as long as calm hosts and this one 2.09, over 150 draws of 32 hosts. It is worse in a fifth of them. On 240 hosts the figures are 2.31 and 2.27.

## Figures

All are for `plant` at 60 Mb on hosts that a cgroup holds to a part of a core, in seconds. The cases ran side by side on a quiet machine of 32 cores, three times, and gave the same contigs.
They are of `b3066c12`, which is before the rule above, and before checkpoints passed over a small partner.

| Case | `a0476b4d` | `b3066c12` | Over the ideal |
|---|---|---|---|
| 8 equal hosts | 44.8, 43.0, 38.6 | 46.7, 44.1, 39.8 | |
| One at a quarter of the speed, another every 4 s | 97.5, 98.3, 90.3 | 95.7, 90.6, 87.5 | 1.97, 2.07, 2.12 before; 1.86, 1.86, 1.99 after |
| The same, if shards and extensions stay | | 93.7, 91.0, 89.3 | |
| The same, without squaring | | 96.1, 90.5, 90.1 | |
| One at a quarter of the speed throughout | | 74.6, 77.1, 73.8 | 1.45, 1.58, 1.68 |
| 7 hosts of 4 threads | | 38.3, 36.3, 31.1 | |
| With a host of 1 thread added as the first | | 47.9, 41.3, 37.7 | 1.30, 1.18, 1.26 |

With those two changes, single runs on a busy machine gave 1.86 for the moving straggler, and 1.19 for the small host. The aims were 1.6 and 1.15. Large hosts among small ones were not compared with an ideal.

## What stands in the way

- **The moving straggler.** Over a third of the work is tied to the owner of a hash or an id, and takes three times as long. Even a shared scan leaves the slow host its part of the receiving:
  in recruiting, that and sending its placements cannot take under about twice the calm time. Fresher shares do not help: they would be right for about a second, and wrong for the rest of their phase.
- **A small first host** writes and reads back all results, unless `--parts` is given. That is 1 to 2 s of the 5 to 10 that it adds. The sample's buckets are still dealt evenly.
- **A host that is slow throughout** still read its own lane here, which took 27 to 29 s for 7 to 10.
- **All reads on one host.** Its gzip is now [lent to the others](starting-during-ingest.md#all-reads-on-one-host), as far as its link allows.
- **Starting.** A small host took 1.6 s longer than the others to estimate the room for its reads, from up to 32 lanes. It now opens two of each kind, and is 1.2 s late. The small first host then cost 1.15 times the ideal, and 1.13 before, in one run each on a busy machine.

## All cases on a quiet machine

These are `plant` at 60 Mb in 16 gzip files, on a machine of 32 cores. The last three teams have 2.72 cores in all, and ran side by side with the first. The ideal of each is the team of equal hosts.

| Over the ideal, in three runs of which the first had a cold machine | With the first two changes below | With all three, on a later build |
|---|---|---|
| A small first host added to seven large ones | 0.93, 1.08, 1.15 | 0.97, 1.11, 1.10 |
| All reads on one of eight hosts | 1.10, 1.17, 1.16 | 1.07, 1.15, 1.14 |
| Three large hosts among eight | 1.20, 1.27, 1.28 | 1.19, 1.25, 1.24 |

The aim was 1.15, so **the last case is missed.** The cold runs flatter the first two, since their ideals were slow. No change was timed by itself.

| Change | What showed it | What it gains by itself |
|---|---|---|
| A shard goes to the host that would be the first to have counted it, and not to the one that has the least so far | The small host got a fifth shard for its 4.1, and counted for 2.2 s where the others took 1.5 | Up to those 0.7 s, by that trace |
| A host of one thread samples one lane for the check of room, and not two | Inflating was over a quarter of its start | About 0.2 s, by the profile |
| The batches are divided among their holders by threads, and not evenly | Three large hosts had read and trimmed everything. Five small ones were then dealt most batches, and trimmed them again, in 1.1 to 1.8 s | Trimming fell from 1.2 s to 0.7. A small host still gets copies to scan that a large one has trimmed |

**What is left.** A small first host takes 2.5 s to publish, for 1.0. Of its 0.3 s of CPU time, 0.11 go into writing 177 MB, 0.07 into reading them back, and 0.05 into decrypting and unpacking them.
That is 6% of the job, and the results must arrive on that host. Where all hosts share OUT, as under Slurm, they write and check their own ranges.
Among three large hosts and five small ones, eight lanes go to the large as 3, 3 and 2, and the small wait. Slices would take as long by the estimate that decides this.
With all reads on one host, ingest took 9.0 s for 5.3. That host lends the slices of a superstep before any are read, so the others wait while it sends. Lending the next ones meanwhile was not tried.

## Where three large hosts among eight lose their quarter

The same case ran three more times, in turn with its ideal, on seed 7913 and a build from just before `033bf1be`. The machine was busy, but the cgroups had their cores.
It took 33.6, 33.5 and 33.3 s, for 27.9, 26.6 and 27.0. So it is **1.24 again by the medians, and 1.15 stays missed.** These are the medians of the phases.

| Seconds | Equal hosts | Three large, five small | Lost | Why |
|---|---|---|---|---|
| Publish | 1.2 | 2.7 | 1.5 | The first host is a small one, with under half of the equal hosts' speed. It alone writes and reads back the results |
| Ingest | 5.1 | 6.3 | 1.2 | The small hosts read nothing, since a lane cannot be divided without inflating it twice |
| Trim | 0.0 | 0.7 | 0.7 | They then trim the copies that they are to scan |
| Sample and piles | 2.1 | 2.7 | 0.6 | Not traced |
| Scatter and count | 6.0 | 6.5 | 0.5 | These are dealt well |
| All later steps but publishing, about 100 | 11.8 | 13.2 | 1.4 | Not traced. No phase loses over 0.4 |

1.15 allows 4.0 s, and 6.5 are lost. The first three rows come to 3.4, and follow from what a small host must do alone or cannot share. So no single change would do: it takes the whole of publishing and nearly all of ingest's loss.
Neither `--parts` nor a large first host was timed. Sending a batch's tails along with its copy would save the third row, and was not tried.
