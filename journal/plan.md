# What `thresh plan` says, and what runs use

**The first model of memory is gone,** and so is `bench/plan.py`. The graph now [spills](pool.md), and
[Coverage, and the network](#coverage-and-the-network) describes the present model.

## The problem

An allocation is asked for before the job runs. The aim was estimates within 30% of what a run then uses.

The plan parses the first megabyte of each file, which gives bases and packed bytes, and scales that by the size of the
text. Memory comes from the model that nodes divide their own memory by (`crates/assembly/src/memory.rs`). What such a
sample cannot show is the coverage or the rate of errors, so the model assumes a repetitive genome at 40x.

## Wrong guesses

The first version was within 12% for `--unitigs`, but for the default assembly of 20 Mb of `wheat` it planned 101 MB of
disk where 320 MB were used. The model took the shards that are kept for cleaning to be two thirds of the first round's
super-k-mers. In fact they grow with k, because fewer super-k-mers repeat: 0.4 bytes for each base of the reads at k=31,
0.8 at 63, and 1.2 at 113 and 127. (The last has [fallen since](default-assembly.md), and the default rows below are older.)

The second version added a fitted 128 MiB for spills that I could not explain, and was 34 to 39% high on 4 of 20 figures.
Printing the budget's leases as shards were counted gave the causes. Most were faults of the nodes, not of the estimate.

| What was seen | Remedy |
|---|---|
| At k=113, two threads' hash tables leased 229 MB of a budget of 431, where the model allowed 21. Hardly any super-k-mers repeat there, and a key has four words. Kept shards went to disk in their stead. | Tables are sized by distinct records, two for each read. They may lease more only if the kept shards leave it. |
| Kept shards left room for the tables even when those had taken it, and for the graph while piles still held what the graph would get. | The budget knows what each lease is for. |
| With `--min-count auto`, no room was kept for the graph until the kept shards were all made. | Its size is guessed from the input until there are fragments. |
| `skew` needed 37% less than planned, since senders combine its satellite. | The plan runs the table's own sampler over the starts of the files. |
| A compressed file is read by one node, which keeps a copy of all of it: 31 MB where 20 were planned. | Disk is that of the node with most. |

Sampling the starts of files first took sorted reads for one large repeat, and planned 161 MB where 280 were wanted. Now
a minimizer must be hot in both halves of the sample. I also took the satellite's share off the kept shards, and disk came
out 31% low: those hold distinct records, which combining does not lessen.

## Against runs

`bench/plan.py` gives each run the memory that the plan names, and reports the node that uses most. Figures are MB,
planned / used. The seeds were fresh, and the model was not changed afterwards. Of these rows, earlier seeds of `sorted`
and the default `skew` had led to the last two mendings. The bases were within 1% each time.

| Input | Nodes × threads | Options | Memory | | Disk | |
|---|---|---|---|---|---|---|
| `haploid`, 4 Mb, gzip | 3 × 2 | unitigs, k=31 | 117 / 92 | +28% | 30 / 31 | -3% |
| | 4 × 2 | default | 153 / 128 | +19% | 27 / 30 | -11% |
| `skew`, 30 Mb | 4 × 2 | unitigs, k=31 | 344 / 282 | +22% | 152 / 152 | 0% |
| | 3 × 2 | default | 820 / 693 | +18% | 202 / 210 | -4% |
| `diploid`, 25 Mb, gzip | 3 × 2 | unitigs, k=63, GFA | 454 / 380 | +19% | 172 / 172 | 0% |
| | 6 × 1 | default | 340 / 301 | +13% | 100 / 104 | -4% |
| `noisy`, 40 Mb | 3 × 4 | `-k 31,55` | 785 / 711 | +10% | 270 / 425 | **-36%** |
| | 4 × 2 | default | 783 / 722 | +8% | 202 / 220 | -8% |
| | 4 × 2 | default, `--memory 400M` | 419 / 388 | +8% | 566 / 566 | 0% |
| `sorted`, 30 Mb | 4 × 2 | unitigs, k=31 | 385 / 299 | +29% | 152 / 152 | 0% |
| `hot`, 30 Mb | 4 × 2 | unitigs, k=31 | 199 / 169 | +18% | 152 / 175 | -13% |
| `wheat`, 40 Mb | 3 × 4 | default | 1,120 / 948 | +18% | 270 / 281 | -4% |

The four figures that had missed are now +20% and +24% (the bacterium), +12% (`skew` at 100 Mb) and -4% (the disk of
`wheat` at 100 Mb). Memory always errs high, since a node never fills its limit.

## Coverage, and the network

The model above was up to half too high at 80x, since the graph grows with the genome and not with the reads. The plan now
[profiles the genome](right-peak.md) from up to 4 Gbases, and takes memory and traffic to be so much for each base of the reads
and so much for each base of the genome, more if it is heterozygous. The first megabytes alone cannot show the coverage: in so
thin a sample, nearly all k-mers that recur are those of repeats.

These are two nodes of two threads at `6f2c1f4`, on seeds that played no part in the fit, one run each. Memory is in MiB for the node
that uses most.

| Input | Planned | Used, given that | Used, given four times that | Bytes sent for each base: planned / sent |
|---|---|---|---|---|
| `wheat`, 24 Mb | 378 | 304 | 416 | 0.79 / 0.78 |
| `wheat`, 12 Mb at 80x | 297 | 235 | 337 | 0.63 / 0.62 |
| `wheat`, 40 Mb at 20x | 458 | 381 | 553 | 1.11 / 1.15 |
| `plant`, 24 Mb | 527 | 439 | 575 | 1.06 / 1.04 |
| `plant`, 12 Mb at 80x | 385 | 306 | 449 | 0.78 / 0.73 |
| `noisy`, 20 Mb, 100 bases | 329 | 267 | 465 | 0.80 / 0.93 |
| `haploid`, 5 Mb at 100x, gzip | 181 | 139 | 149 | 0.60 / 0.53 |
| `wheat`, 12 Mb at 80x, `--unitigs -k 31` | 230 | 198 | | 0.62 / 0.68 |

Given the planned memory, a node spilled up to a fifth as much as its saved batches. Nothing larger than 1 Gbase was compared, and
a change to what the stages send needs the rates in `thresh/src/sizing/demand.rs` measured again. That was done after
[the later layouts shrank](steps-of-the-pairs.md). On four nodes and fresh seeds, `wheat` at 20x, 40x and 80x and `plant` at 40x and 80x then sent within
3% of the plan.

## Checked again at 4 Gbases

`bench/run plan --nodes 4` at `d6e08db`, on a fresh seed, one run each. Figures are MB for the node that uses most, planned / used. All are within 30%,
so the model was left as it is. It is a fifth low on disk, since it expects no spills in the memory that it names.

| Input | Memory | Disk | Sent |
|---|---|---|---|
| `wheat`, 100 Mb | 894 / 776 | 502 / 630 | 971 / 940 |
| `wheat`, 50 Mb at 80x | 725 / 629 | 502 / 667 | 772 / 774 |
| `plant`, 100 Mb | 1,226 / 991 | 523 / 631 | 1,372 / 1,213 |
| `plant`, 50 Mb at 80x | 905 / 786 | 523 / 641 | 993 / 952 |

On 8 and 32 nodes, `plant` at 100 Mb was planned to send 14% and 12% more than it did.

## Where it was wrong before that

At 0.5% errors, kept shards are a third larger than at 0.18% (1.01 bytes a base against 0.75, at k=63), and the rest goes
to disk. That is the one miss above. Reads unlike those of the model miss too. These are 800 Mbases of `wheat` with the
default options, measured before the last two mendings:

| Reads | Memory | Disk |
|---|---|---|
| 100 bases | **+32%** | -4% |
| 250 bases | +10% | -19% |
| 20x | +5% | **-57%** |
| 80x | **+52%** | -1% |

A run that is given far more memory also uses more, since its allocator then keeps what is freed.

## Checkpoints and spills on disk

The disk was planned up to a third too low, since it left out the checkpoints and what is spilled even in the planned memory. These are the MB
of the fullest of four nodes, with that memory, in one run each. The rates in `demand.rs` were fitted to them and to the runs at 4 Gbases, and the
last column is computed from those rates.

| Input | Batches | Checkpoints | Spills | In all | Planned before | Now |
|---|---|---|---|---|---|---|
| `plant`, 8 Mb | 41.9 | 5.7 | 0 | 47.6 | 42.2 | 57 |
| `wheat`, 8 Mb | 40.1 | 3.4 | 9.0 | 52.5 | 40.4 | 52 |
| `plant`, 4 Mb at 80x | 41.8 | 2.9 | 17.0 | 61.6 | 42.2 | 54 |
| `plant`, 8 Mb at 20x | 21.0 | 6.1 | 0 | 27.1 | 21.1 | 32 |
| `plant`, 8 Mb, `--unitigs` | 41.9 | 0 | 5.6 | 47.4 | 42.2 | 45 |

## One round, and a plan without reads

Since pairs mostly take [one round](piles.md), a mostly unique genome sends twice as much to owners as a polyploid does, and one rate cannot serve both. The plan now chooses the rounds from its
sample as the job will, and adds a share for each earlier round. The rates were fitted to these runs, of four nodes of two threads with the planned memory. Figures are MB for each node.

| Input | Rounds | Sent | Memory, planned / used | Disk used, with saved batches of |
|---|---|---|---|---|
| `plant`, 25 Mb | 85 | 360 | 324 / 272 | 139, 131 |
| `plant`, 12 Mb at 80x | 105 | 269 | 256 / 224 | 126, 126 |
| `wheat`, 25 Mb | 103 | 277 | 256 / 222 | 126, 126 |
| The same as single reads | 63, 113, 127 | 457 | 256 / 223 | 168, 126 |
| `haploid`, 20 Mb | 25, 103 | 383 | 224 / 194 | 110, 100 |
| Inbred `plant`, 60 Mb at 13x | 59 | 378 | 411 / 300 | 124, 102 |

The rates of memory stayed, since with three tenths less beyond the least, every sample of pairs spilled. At 13x the sample takes an inbred genome for 0.14% heterozygous, which puts the plan up to a fifth too
high; `--heterozygosity` overrules it. At the least memory, `wheat` sent 29% more, which the plan does not foresee. The disk is planned up to two fifths too high, since it keeps room for checkpoints that these runs freed early.

With `--genome-size` and `--coverage`, random reads stand in for the files, so that there is one model.

## One host, a third copy, and the processors

A panel runs each accession on one host, where `assemble` starts up to eight nodes with two copies of the reads. `--nodes 1` did not describe that, since it has one copy. The plan now has a line for it, and takes `--copies`.

[A later rule](bytes-on-the-disk.md#the-plan) has replaced this one. I first took all that is ever spilled to be 1.5 times what memory lacks. That was 2.6 times too high for the job in 3G below. It is now 1.9 times that, times the share of the liked memory that is lacking. The rule was fitted to these single runs, and the planned figures are computed from it.

| Input | Memory | Spilled, GB: planned / used |
|---|---|---|
| Inbred `plant`, 2 Gb at 13x | 8G | 42 / 42.2. The disk was planned at 50, and held 41 |
| That at 250 Mb | 1G, 2G, 3G | 5.5 / 5.7, 2.8 / 2.7, 1.0 / 0.9 |
| `plant`, 20 Mb at 40x: default, `--single`, `--unitigs -k 31` | 200M | 0.96 / 0.95, 1.27 / 1.25, 0.62 / 0.84 |

The rates for the processors were fitted to two jobs on 32 quiet cores: 1,044 s for the first row in ample memory, and 132 s for `plant` at 100 Mb and 40x. Those for `--unitigs` and for further rounds are scaled from small runs.
A machine with AVX-512 and four threads took about two thirds of the planned time. The tenth that spilling adds is left out.

## A count

`--count` adds the number of k-mers in the table to the model, since sorting them takes most of the memory. A plan cannot see how many are repeats, so it assumes a repetitive genome. A table of a genome without repeats is up to twice as large.
The rates were fitted to six runs of `plant` at 13x and 40x. These are runs at 25x and 40 Mb on three nodes, with a fresh seed. Each cell has the plan and the run, in MB or seconds, for all nodes together.

| Options | Memory | Sent | CPU | Disk | Table |
|---|---|---|---|---|---|
| None | 1,528 / 1,356 | 1,197 / 1,296 | 13.0 / 15.8 | 532 / 527 | 223 / 220 |
| `-k 51` | 2,269 / 1,837 | 1,370 / 1,493 | 16.8 / 18.5 | 532 / 527 | 493 / 476 |
| `--min-count 1` | 2,437 / 1,990 | 1,576 / 1,674 | 17.6 / 20.9 | 532 / 527 | 510 / 473 |

What a count spills is taken from the model of an assembly, and was not measured.
