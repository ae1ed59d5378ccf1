# An accession on one host, measured again

**The problem.** One run of 2 Gb [had scaled to 41 minutes](restructuring-the-kernels.md) for a wheat accession, where 32 were wanted and `thresh plan` said 28. The release had not been run beside it.

## The measurement

`bench/accession` is inbred `plant` of 2 Gb at 13x (27.1 Gbases, a fresh seed) on eight nodes in 8G, with reads and writes each capped at 500 MB/s. It ran on 32 quiet cores, in the order of these rows.
There was time for only three runs, not three of each. The new build is `e237d1ee` with the changes below, and a few others that do not concern the disk.

| | Seconds | Times eight | GB read, written | Spilled | Ingest | Sample | Scatter, count | Graph | Place | Recruit | Extend | Spell, publish |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `a0476b4d` | 405 | 54 minutes | 119.9, 71.3 | 42.2 | 50 | 14 | 81 | 22 | 58 | 19 | 132 | 29 |
| New | 236 | 31.5 | 76.3, 51.2 | 22.5 | 28 | 14 | 23 | 11 | 32 | 21 | 85 | 21 |
| New | 252 | 33.6 | 75.3, 51.2 | 22.4 | 29 | 14 | 24 | 12 | 34 | 21 | 96 | 21 |
| `079af5fe`, earlier, on another machine and seed | 307 | 41 | 80, 52 | | 48 | 14 | 36 | 17 | 80 with recruiting | | 87 | 26 |

**One run meets the 32 minutes, and one misses them.** In the second the machine's processors waited 144 s in all for their host, and 6 in the first. Both gave the same contigs. Those of the release differ, since its rules do.

**Most of the fall from 307 s is not a gain.** The bytes fell by only 4%. Ingest writes the same 14 GB, and took 48 s there and 28 here. I did not find why; the release's 50 s show that the machine alone may not explain it.

**The disk is the limit.** Its 127 GB take 254 s at 500 MB/s, which the job undercuts only because this disk reads while it writes. The threads need 46 s.

`bench/capped-disk` printed a loop device's counts since it was first used, so the bytes above are differences. It now subtracts them itself.

## No index for the nodes of one host

Eight nodes kept the packed index, wrote it once and read it three times, for 0.54 bytes a base. One node does not, since it hashes the anchors again through a filter of all questions. Two rules had denied that to the eight.

- The filter was charged as if it crossed a network to each node. Within one host it now counts once.
- It had to have a byte for each question, in a quarter of the pool, and missed that by 4 to 17%. It may now have half a byte, and what passes is then filtered again in each pass.

These are bytes a base that were spilled and read back, at 100 Mb on eight nodes in 840M. The contigs are the same.

| | The index | Questions, answers and positions while placing | Both |
|---|---|---|---|
| Before | 0.54 | 0.09 | 0.63 |
| After | 0.01 | 0.29 | 0.30 |

So the filter evicts two fifths of what it saves. The gain of 0.33 did not show in the totals of those runs, 2.96 before and 2.79 and 2.95 after. The machine had a load of over 100, and a node whose one
thread falls behind spills super-k-mers before it can code them: 0.05, 0.13 and 0.20. At 2 Gb the job moved 4.7 bytes for 4.9, and placing and recruiting took 53 to 55 s for 80, but those runs were not in turn.

Between hosts the charge stays. There three filtered lookups would send about 380 MB for the index's 155, which costs more than the disk that they spare.

## What stands in the way of 4 and 7 bytes

One node at 100 Mb moves 4.00 bytes a base in 455M, and 9.1 in 197M. That is a build from just before `e237d1ee`. One node kept no index then either.

| Data | 455M | 197M | Why it stays |
|---|---|---|---|
| Saved reads, checkpoints and results | 1.95 | 2.2 | Four passes, and a fifth that only a small job takes |
| Recruited reads | 1.34 | 1.58 | They take 0.39, are written once, and are read by each of three passes. The first pass's lookups evict the rest of them |
| Super-k-mers | 0.28 | 0.63 | They are coded already |
| Extensions and connections | 0 | 1.69 | They and the graph take 165 MB of a pool of about 100, and are read 16 and 20 times |
| All else | 0.43 | 3.0 | Some 35 containers, none over 0.25. Most are written once and read once |

The first three rows alone are 4.4 in 197M. To reach 7, both the lists of the ends and a seventh of all else would have to go, and the pool has no room for either.

These were weighed, and not built:

| Idea | Estimate |
|---|---|
| Recruits are spilled in their form on the wire | An eighth of them, or 0.17 |
| The second pass keeps what the third may need | Nothing, since [the third asks for a few other ends](bytes-on-the-disk.md#what-is-left-and-what-does-not-pay) in nearly every bucket |
| The second copy on one disk is a hard link | 0.25, but one bad block would then damage both |
| The sample is taken during ingest | 0.25, and 14 s of the 244. A lost node's sample would have to be made again |

## The plan

It took the greater of the disk's time and the threads', and had been fitted when the recruits spilled less. It now adds the two, and its share for the index has become one for the recruits, on any number of nodes.

| | Planned | Measured |
|---|---|---|
| 2 Gb in 8G: seconds | 242 | 236, 252, and 307 earlier |
| Its GB, for 26 Gbases | 110 | 122 |
| Spilled a base at 100 Mb, in 455M and 197M | 0.68, 2.09 | 0.72, 2.26 |
| The same at 20 Mb and 40x, in 300M and 148M | 0.37, 0.99 | 0.31, 1.23 |
| 16 Gb in 64G: minutes | 30.6 | 31.5, 33.6, scaled |

The constants were set before the runs at 2 Gb, and were left. **Two errors partly cancel there:** the bytes are a tenth too few, and the threads' time was hidden on this disk. The sum is kept since it was not hidden in the earlier run,
and since a real disk seldom reads and writes at full speed at once. The plan's `500M` is 524 MB/s, and the simulated 13x has 4% more bases than the plan's.
