# The time that placing, recruiting and extending take

## The problem

In [the trace of the full job](sixteen-gigabases.md), the 110 steps from the index to the last layout took 18.4 s. The aim was to take 40% off.

| What bounded them | Seconds | How that was known |
|---|---|---|
| 1,290 MB for each host | About 9 | Every bulk step took about 7 ms for each MB, whatever it computed |
| Computing while the network was idle | About 6 | The first consensus alone took 1.45 s. Even the rounds of the third layout, which change next to nothing, scanned every connection |
| The steps as such | About 3 | A small one costs 10 to 25 ms more than its slowest host works, and a few stalled for 0.3 s |

**A wrong guess:** I expected skew from deep repeats and hot k-mers. There is next to none. In the large steps the busiest host has 1.25 to 1.45 times
the mean CPU time, which is what the hosts' speeds differ by. The profile was flat, and no function had more than a tenth.

## What was changed

No rule changed. The outputs have the same bytes as before for `plant`, `wheat`, `deep`, `skew`, reads of 75 to 450 bases, and the three real samples.

**Fewer bytes** (`165759d`, `cab723f`)

- A task sorts its questions by their high bits, which then take two bits instead of up to 16 (the code of Elias and Fano). Sorting also brings the
  questions about a hot k-mer together, so the table of recent questions is gone.
- An entry of the index is sent without the bits that chose its owner, and with the difference between its anchor's id and the one before.

**Fewer steps, and overlap** (`bfedbe9`, `cab723f`, `5f9340c`). There are 93 instead of 110.

- Reductions that only counted what the next exchange would carry gave way to bounds that every node knows already.
- A bucket asks about its probes as soon as it is extended, so the questions travel during the consensus.

**Work in proportion to the changes** (`ef022b1`, `bfedbe9`)

- Each end has its own list of connections, and a bit for each round in which it must be judged again.
- The recruits stay sorted after the first pass if there is room, so a later pass reads only those that it needs.

**Kernels**

- Which reads are recruited is worked out for 64 pairs at a time without a branch, and their bases are copied in blocks of a fixed size.
- The consensus is kept at two bits a base. Reads are told apart by a hash table instead of a sort, and tandem repeats are sought only in the new bases.
- A lookup reads one cache line instead of nearly three (`5f9340c`). In a small benchmark that took 12 ns instead of 26; better prefetching alone gave 21.

## What it gave

One quiet machine of 32 cores with 8 nodes, three runs of each build in turn, on fresh seeds. These are the sums over those steps, from the
trace: the least and the greatest wall time, and the median CPU time of a node. The second run of each was disturbed by other tenants.

| Seconds | Wall at `e375db7` | Now | CPU at `e375db7` | Now |
|---|---|---|---|---|
| `plant` at 100 Mb | 1.68 to 2.50 | 1.38 to 1.73 | 5.38 | 3.87 |
| `wheat` at 60 Mb | 0.69 to 1.12 | 0.52 to 0.84 | 2.25 | 1.60 |
| `deep` at 60 Mb | 0.74 to 1.27 | 0.55 to 0.83 | 2.16 | 1.55 |

The same sums on 64 hosts, with 1.67 Gbases on each, in turn on the same hosts:

| | `4640ed9`, one run | `439e934`, two runs |
|---|---|---|
| Seconds | 7.85 | 6.69, 6.41 |
| CPU seconds of a host | 13.2 | 10.1, 9.8 |
| MB that a host receives | 751 | 707 |

So the CPU time fell by a quarter or a little more, and the wall time by a sixth to a quarter. **The aim of 40% is missed.** What is left is mostly
the bytes, and the wait for the slowest host. Recruiting takes 38% less CPU time on those hosts, and only 12% less wall time.

**The new table had a cost there that one machine does not show.** In each step of answers, a few hosts took twice the median CPU time, and they
were others each time. That lost about 0.15 s against the table before. I did not find the cause. The lookups now fetch their lines a group at a time and
make no long list, as the old ones did (`2edc797`). On one machine that is as fast, in five runs of each. It was not yet run on hosts when this was written.

## What did not pay, and what was not built

- **Unary gaps between the low bits of the keys** made each key wait for the one before, at 9 ns each. With the low bits in one list and the gaps in another
  it is 3. The replies are laid out in the same way.
- **Recruiting in two waves,** so that the first is extended while the second travels. By a host's profile, its cores were already 73% busy in that exchange,
  since its network runs on them. That left about 0.4 s to gain on 240 hosts, for 220 MB that are held back. With the new kernels a host of 64 is only 54% busy
  there, so this is the next thing to try. So is sending the copy of the first pass's checkpoint (0.7 s) during the small steps after it.
- **Routing the index by minimizers** would save 100 MB more, or 0.7 s. But a satellite would then send a few nodes several times their share of the questions.
- The recruits are 550 MB, of which about four fifths are bases. I found nothing to leave out without a change of rule.

## A bug that was found on the way

Each node chose the number of its tables from its own pool, but routed its questions as if all had as many. So hosts with unequal memory, whose index
took several passes, missed some k-mers, and wrote other contigs than the reference does with exit code 0. All nodes now plan by the least pool (`5f9340c`),
and the test against the reference has a team with three sizes of pool, on which the old way fails.
