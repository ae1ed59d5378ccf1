# A trace of the full job

**The problem.** The first runs on [240 hosts](sixteen-gigabases.md) showed that the median host was busy for only half of the time, but not
what it waited for. Every collective step [can now be logged](../crates/exchange/src/steps.rs), and `bench/run steps` makes a table of
the logs. We ran `plant` at 16 Gb once more, at `e375db7`, with that log on every host, the counters of every interface four times a second, and a
profile of two whole hosts. The hosts are virtual machines of 4 cores, whose network is tunnelled through those cores.

It took 82.2 s, sent 1.66 bytes a base, and had no fault. The run is `plant-240-traced` in `bench/results/`.

## The limit

Straight afterwards, each of the same hosts sent 400 MB to all others.

| All-to-all on 240 hosts, with TLS | MB/s from each host |
|---|---|
| Bare connections | 116 |
| The exchange, twice | 108, 122 |
| The exchange, with the kernel's usual time-out for retransmissions | 122 |
| The same with socket buffers of 32 KiB; ours with 1 MiB | 109; 116 |

**So the exchange is at the network's limit, and that limit is half of what 64 hosts have.** The counters show 200 MB/s for seconds on end, and the rest is the
slowest hosts' tail. At 116 MB/s the job's 4.6 GB for each host take 40 s. A reduction took 18 ms, and an empty exchange 44.

## Where the time went

| Phase | Seconds | Its bytes at 116 MB/s | CPU time over 4 cores | What held it up |
|---|---|---|---|---|
| Start, ingest and sample | 12.7 | 6.0 | 5.5 | The kernel took half of the cores, much of it to clear fresh pages |
| Scatter and count | 25.4 | 14.5 | 11.6 | No wave was complete before the 13th second. The slowest host counted for 4.8 s longer than the median one |
| Link, join and clean | 13.2 | 4.3 | 3.2 | The walks took 5.8 s in 55 steps, and one host had 2.6 times the mean |
| Alleles, anchor and recruit | 12.5 | 10.2 | 4.5 | Bytes |
| Extend | 9.4 | 2.4 | 2.9 | Some 110 steps |
| Spell, scaffold and publish | 7.2 | 1.4 | 1.1 | Some 50 steps |

## Late packets

In 26 of the 339 steps, a few hosts ended 0.15 to 0.6 s after the median one, which adds up to 7.4 s. Often they were one column of the grid, so a single
frame had been late. No host had paused. On 64 hosts it happened mostly at two places in the job, where a link's last write is one large packet.

TCP finds a loss quickly only when a later packet arrives. So [a link now pings](../crates/exchange/src/link.rs) 25 ms after the last frame of a step.

| 64 hosts, in turn | Runs that stalled at the first place | At the second | Seconds |
|---|---|---|---|
| Without the ping | 3 of 4 | 3 of 4 | 31.6, 31.8, 34.8, 34.5 |
| With it | 0 of 3 | 0 of 3 | 31.2, 32.7, 34.1 |

The gain of about 0.5 s is within the noise of the whole job there. We did not find out at which layer the packets were held up.

## What we did not build

- **Shares by the speed of each host's network.** The same hosts were late in most bulk steps. But without the slowest tenth, those steps would have
  been only 1.6 s shorter, and a smaller share does not spare a host the sending of its own reads.
- **A lower priority for the computing threads** than for those that serve the links. One of the four runs above had it, and gained nothing.

## The contigs, from outside

`thresh simulate --verify-contigs` used to look for whole contigs in one haplotype, which tells nothing if alleles are collapsed. It now finds the loci of a sample
of the contigs by seeds, and cuts each contig into exact pieces of those, as `thresh score` does. On all contigs of 20 Mb, both count 4.5 cuts a Mb.

Of 3,000 random contigs of this run, with 8.9 Mb, 2,970 are exact. The others have 36 cuts, so **the rate is 4.1 a Mb, as in a small genome.**

**A wrong guess.** The first version counted 24 a Mb, nearly all in short contigs, which we took for mosaics of the largest transposon families. But a genome of 60 Mb
with four families had the same excess in a sample, and none against the whole genome. The seeds covered only half of each contig, so another copy of a young
transposon often tied with the true locus. They now cover all of it, and on that genome each of 3,000 contigs gets the same cuts in both ways. At 16 Gb only the 71 contigs that had cuts were checked again.
