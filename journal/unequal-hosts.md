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
