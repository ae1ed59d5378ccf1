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
A link now [pledges](../crates/exchange/src/kept.rs) to keep up to 6 MB from its consent until it has moved, and the other links make room. Stopping the old connection meanwhile would silence a sound link whenever the new one stalls.

The new epoch repeated the layout and the consensus, since the contigs had no checkpoint.
