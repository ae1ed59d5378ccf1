# What a loss costs on 64 hosts, at its worst moments

**The question.** [One moment](sixteen-gigabases-again.md#the-64-hosts) has been timed. Which is the worst, and do the aims of 1.15, 1.2 and 1.45 hold there?
Recovery consists mostly of copying over a few hosts' links and of waiting for the slowest host, and processes on one machine have neither. The aims are set for 64 hosts, so fewer cannot say.
A second set of 64 asks the same of the code that saves the contigs and keeps the piles, and what that saving costs over a real network. It also times that code against `4f0f696`.

**The questions for 240 hosts.** [The changes to copying](what-240-hosts-wait-for.md) aim at send buffers that were small only in so large a team, and at its slowest hosts. What do they gain there?
And do the longer slices and the new recovery, which only large inputs reach, still give one checksum at 16 Gb when a host or a rack is lost?
The first set gave the times, but I deleted its reports by mistake. A second set repeats only the four runs that the checksum and the totals need. A smaller team would not show whether those of 240 were right.

**The answers.** A rack meets its aim, at 1.26. **One host misses it at 1.27, and two at 1.36.** Every checksum that was compared is the same. On 240 hosts no gain shows.

All hosts were virtual, with 4 cores, unequal processors and tunnels for a network. The jobs are `plant` at 40x with `--parts`, and with the page caches emptied. Lost hosts were frozen for good.
The *silence* lasts from then until the next team begins.

## Finding the worst moment

This is `19942741` on 2.56 Gb of seed 9701, traced. Undisturbed it took 29.2 and 30.8 s.

| One host is lost in | `pile` | `link` | `join` | The end of `recruit` | `publish` |
|---|---|---|---|---|---|
| Seconds without the silence | 29.8 | 28.5 | 32.3 | 32.0 | Cut off |
| Seconds repeated, by the phases | 1.4 | 0.9 | 2.7 | 3.3 | 5.5 |

I had expected `pile` to be the worst, since it was repeated whole. It is short, and `publish` was the worst. That led to [saving the contigs](where-a-loss-goes.md).

## The final program on 64 hosts

This is `c709326c` on seed 9702. In turn with `4f0f696`, it took 29.3, 28.6 and 28.9 s against 47.0, 47.2 and 42.1, and 2,425 CPU seconds against 3,870. That is 0.61 by the medians, and 0.70 at worst.
**The aim of 23 s is missed.** Two later runs took 28.4 s, traced, and 31.5 s with `--rack`. Saving the contigs took 0.17 s of the traced one, or 0.6%.

Each row is one run, and its ratio is to 28.9 s.

| Lost | In | At second | Seconds | Of which silence | Ratio without that | Aim |
|---|---|---|---|---|---|---|
| One host | `pile` | 6.1 | 32.9 | 2.9 | 1.04 | 1.15 |
| | `join` | 15.7 | 37.3 | 2.7 | **1.20** | |
| | `extend` | 24.7 | 39.4 | 2.7 | **1.27** | |
| | `spell` | 27.0 | 37.0 | 2.9 | **1.18** | |
| | `publish` | 29.3 | 35.3 | 2.7 | 1.13 | |
| Hosts 20 and 21 | `extend` | 20.1 | 35.6 | 2.7 | 1.13 | 1.2 |
| Hosts 0 and 40 | `spell` | 30.9 | 43.3 | 4.0 | **1.36** | |
| The first rack of 16 | `join` | 14.2 | 40.2 | 3.9 | 1.26 | 1.45 |
| The third | `extend` | 19.7 | 35.5 | 2.8 | 1.13 | |
| The first | `spell` | 26.0 | 38.5 | 3.9 | 1.20 | |

The hosts' speed drifts. The runs at 1.27 and 1.36 were already about 3 and 5 s behind when the loss came, and that of hosts 20 and 21 was 2 s ahead. Corrected for that, one host costs about 1.17 at worst, and two about 1.2.
A loss in `publish` now repeats about 2.7 s. The worst moment has moved to the first pass of extension. The pairs were not chosen to be partners, which [cost most](where-a-loss-goes.md#one-and-two-lost-hosts).

## The full job

This is `c709326c` on 16 Gb of seed 9703, on two sets of 240 hosts. The ratios are without the silence of 5 to 6 s.

| Seconds | First set | Second set |
|---|---|---|
| Undisturbed | 82.0, 82.8, 74.6 | 80.1 |
| One host lost | 93.9 in `extend`, or 1.09 | 102.5 late in `spell`, or 1.22 |
| The first rack of 60 lost in `extend` | 98.1, or 1.12 | 114.7, or 1.36 |
| With 5x HiFi | 102.0 | 101.0 |

**The aim of 60 s is missed.** `abc513f1` took [72 to 79 s](sixteen-gigabases-again.md) on other hosts. Ingest took 10 to 14 s where it had taken 15.6, but the job as a whole shows none of the 2 to 7 s that I had estimated.

- The second set's three runs without HiFi have one checksum, with 4,519,753 contigs and an N50 of 13,564. The first set's checksums were lost.
- The 4,444,444,444 reads and 666,666,666,600 bases equal the simulator's totals. The genome is estimated at 16.14 Gb.
- The contigs have 1,973 of 2,000 random places of the genome. With HiFi they have 1,996, and an N50 of 552 kb.
- Of 2,240 contigs drawn from 236 hosts of the first set, 2,219 are exact, and the rest have 29 cuts, or 4.0 a Mb. Of 20 with HiFi, each under 750 kb, 8 are exact, and the rest have 57 cuts, or 7.5 a Mb.

## What went wrong in measuring

One whole set of 64 hosts gave no figure. I had given each of its 19 runs a fixed time, and those hosts were about 1.6 times as slow for both versions, so every run was cut off. The runs now follow each other at a barrier.
Look at the first run before starting the rest, and at what has been copied before deleting it.
