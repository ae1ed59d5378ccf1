# Slow hosts

**Problem.** On [100 hosts](separate-hosts.md#one-very-slow-host), one that was three or four times slower than the rest
cost more than a dead one. Others cut its batches for it, but it kept its shards: every sender waited for it to receive, and
then for it to count. Even ordinary hosts differ threefold in counting, and every phase waits for the slowest.

**Idea.** Time a little cutting on each member just before shards are placed, and weight their shares by that.

## Weighting everyone

48 virtual machines of 2 cores, 1.6 Gbases each, unitigs at k=31, in turns. The trial took 0.2 s, in the even runs too, and
shares ranged from a fifth of the mean to one and a half times it (commit `be52dad`). All runs gave the CRC-32 `bf2f6aa0`.

| Shares | Seconds | Scatter | Count |
|---|---|---|---|
| Even | 21.1, 20.2, 23.0 | 9.8, 9.7, 11.1 | 2.6, 2.9, 3.0 |
| By the trial | 19.8, 20.7 | 9.2, 9.6 | 2.3, 3.0 |
| By the time that ingest took | 20.2 | 9.5 | 2.7 |
| By both | 20.3 | 10.0 | 2.4 |
| Even, with a send budget of 128 MiB instead of 6 | 21.3, 21.3 | 9.9, 10.4 | 2.6, 2.8 |
| **With six busy loops on one host:** even | 31.4, 34.6 | 15.2, 16.0 | 5.8, 5.8 |
| The same, by the trial | 24.2, 26.8 | 10.9, 11.4 | 3.1, 3.3 |

I expected 15% among ordinary hosts, and got nothing outside the noise. Their speeds change from second to second with their
neighbours: the trial's correlation with the rate of counting that followed was only 0.24 to 0.73. A host that is slow for a
lasting reason is found every time, and the job takes a quarter less.

Nor did larger frames help, which I had suspected at 100 hosts. In the scatter these hosts have no idle time: `thresh` gets
0.8 of their 2 cores, and the rest goes to the network's tunnels or is stolen.

## What was kept

Only a member below three quarters of the median pace gets less, and nobody gets more for being fast. So equal hosts keep
equal shares, and the figures for [balance](hot-kmers.md) stand. The shedding is capped, so that no share grows by more than an
eighth. There is no trial on one host, in a small job, or if any member is short of memory. The code is `job/count/pace.rs`.

On a new set of 32 hosts and a new seed, in turns. All 13 runs gave the CRC-32 `ebdc6478`. The newer commit has other changes too.

| Seconds | `292e5c5` | `fb04019` |
|---|---|---|
| Undisturbed | 21.6, 21.5, 23.3 | 20.5, 21.7, 22.3 |
| Six busy loops on one host | 41.8, 36.4, 37.5 | 29.8, 29.3, 29.0 |
| A node killed in the scatter, with its disk | | 24.3 |

The busy host got 26 to 38% of the usual share. In each run two to six others got 53 to 74%, often the same ones, to no
visible gain or loss. What is left of its cost is mostly in ingest, 7 s against 4, and in the graph phases and publishing,
which are spread by hash and not by share. Both series together took about 38 core-hours.
