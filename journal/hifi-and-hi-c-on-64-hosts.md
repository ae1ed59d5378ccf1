# Chromosomes of 16 Gb on 64 hosts

**The questions.** Do 25x of HiFi and 10x of Hi-C give the 21 chromosomes of a 16 Gb `cereal` on 64 hosts with `--memory 4G`, and how soon? How many misjoins have the contigs? How long does a relative take?
The sample is too large for one machine, and the time of what one node does alone shows only at this size.

The build is `1bb7e2c1`, the seed 27032, and the hosts have 4 cores. Each figure is one run, filed as `hifi-hic-064-wheat` and `relative-064*` in `bench/results`. `thresh simulate --place-contigs` gave the truth.

| | Seconds | Asked for | Right chromosome / in order and oriented / wrong | Whole chromosomes |
|---|---|---|---|---|
| HiFi and Hi-C, from the reads | 316, with a false alarm that cost 63 | 360 for the contigs | 99.75 / 99.75 / 0.03 | 21 of 21 |
| Of that, placing and ordering by Hi-C | 28 | 180 | | |
| `thresh scaffold` with a relative that is 0.5% away, in one gzip file on one host | 64, of which one reader took 52 | 40 | 98.97 / 96.95 / 0.83 | 19 of 21 |
| The same with a relative in plain parts on all hosts (the first row's scaffolds) | 16 | 40 | | |

The simulated relative has rearrangements of its own, which count as wrong here. Reading the Hi-C is part of ingest, and not in the 28 s. The largest node had 3.2 GB.

The 2,037 contigs cover 99.77% of the genome, with an NGA50 of 21.6 Mb. **The placing counts 330 misjoins, and 183 contigs on several chromosomes.** Since only 0.03% of the genome ends up in a wrong chromosome, the stray pieces are short.

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Ingest | 18 | 36.2 | 20.9 | 27.8 | 36.0 | 45% | 15% | 1% | 13% | 5% | 20% |
| Cut | 4 | 10.7 | 9.3 | 10.0 | 10.7 | 83% | 5% | 0% | 5% | 0% | 7% |
| Correct | 15 | 58.8 | 36.0 | 42.7 | 53.5 | 47% | 28% | 0% | 13% | 0% | 13% |
| Correct again | 12 | 25.5 | 14.6 | 17.5 | 21.0 | 52% | 24% | 0% | 10% | 0% | 13% |
| Overlap | 11 | 32.6 | 14.1 | 16.5 | 22.7 | 49% | 23% | 0% | 14% | 0% | 14% |
| Layout, twice | 30 | 56.2 | 7.2 | 10.4 | 54.6 | 41% | 23% | 0% | 15% | 0% | 20% |
| Consensus, twice | 20 | 55.7 | 41.5 | 46.9 | 55.4 | 57% | 21% | 0% | 10% | 0% | 12% |
| Place, once and a third | 8 | 24.5 | 21.1 | 22.6 | 24.4 | 50% | 29% | 0% | 14% | 2% | 5% |
| Order | 34 | 10.0 | 1.0 | 2.1 | 9.4 | 24% | 26% | 0% | 16% | 0% | 34% |
| Publish | 9 | 3.4 | 1.5 | 2.4 | 3.3 | 36% | 14% | 0% | 12% | 11% | 27% |
| **All** | **165** | **314.8** | **168.1** | **199.8** | **292.2** | **51%** | **22%** | **0%** | **12%** | **1%** | **13%** |

The limit is 140 s. Of the tail of 92 s, node 0 made 44: it lays the graph out alone, for 20 s each time. Other tenants made 29.

## The false alarm

While the contacts came in, the readers of one node's links were 3 s behind, which [passed for silence](a-thousand-hosts.md#what-was-found). So it replaced connections that were sound and busy.
One of those then closed, and the link's frames were gone. By reading, that is a race: an end consents to a new connection if it has kept all frames, but goes on writing on the old one for a round trip, which took 0.6 s here, and may forget some.
A link now [pledges](renewing-connections.md#pledges) to keep its frames from its consent until it has moved. Stopping the old connection meanwhile would silence a sound link whenever the new one stalls.

The new epoch repeated the layout and the consensus, since the contigs had no checkpoint.

## Again, with the rules for arrays and flanks

**The questions.** What do those rules do to the NGA50, the misjoins and the chromosomes at this size? Is the false alarm gone, also when one host gathers the result? And how long does the accession at 13x take, with 4 GB a host?

The build is `717be590`, and the seed 27034. The run is `hifi-hic-064-wheat-b`. The hosts are others, and the seed is too, so small differences mean nothing.

| | `1bb7e2c1` | `717be590` |
|---|---|---|
| Seconds; of which a fault cost | 316; 63 | 320; about 55 |
| CPU seconds | 27,500, with two stages twice | 20,500 |
| NGA50 in Mb; covered | 21.6; 99.77% | 20.2; 99.79% |
| Misjoins; contigs on several chromosomes | 330; 183 | 363; 196 |
| Cuts a Mb, in a sample of 1.9 Gb | | 1.5 |
| Alternates of this inbred genome | 1.8% | 9.9% |
| Scaffolds | 99.75 / 99.75 / 0.03 | 99.77 / 99.77 / 0.04, and 21 of 21 whole |
| Seconds of cutting; overlaps; node 0's layout; Hi-C | 10.7; 33; 20; 28 | 7.2; 20; 15; 43 |
| Connections that were replaced or waited for | 31 | 2 |

**The rule against overlaps by repeats removed no misjoins at this size.** They are about one in 45 Mb, but [most proved to be the judge's](hifi-misjoins.md). Small samples do not show them, so they must be traced in a sample of a gigabase or more.
The rule for lone alleles has made the alternates five times as large, with errors that recur.

There was no false alarm of a link. **But a host with a slow disk was left out during ingest, for a wait of 4.8 s, and that cost about 55.** Two files then had to be read again from their start, each by one thread, and one of them was on that host alone.
So the job paused, took the host back to read it, and left it out again. The cost of a new epoch that the leader reckons with did not include such reading. [Now it does](leaving-hosts-out.md#files-that-would-be-read-again).

## The accession, cut short

Inbred `plant` of 16 Gb at 13x (seed 27035) ran on the same hosts, in a cgroup of 4 GB. **Neither run was allowed to finish.** I had given each 119 s, by the 88 that the release took on other hosts with `--memory 4G`, and ended the release's run earlier still by mistake.
A result in one file was not tried.

| Seconds at the start of | Scatter | Clean | Recruit | Extend | Spell | Publish |
|---|---|---|---|---|---|---|
| `717be590`, stopped at 99% | 19 | 44 | 63 | 70 | 101 | 115 |
| `a0476b4d`, stopped after 83 | 23 | 53 | 74 | 83 | | |

So the new build reached the extensions in 0.84 of the release's time, where 0.65 is asked for the whole. Extending and spelling take 45 s, and the rules for thin samples have added work to both.
