# Sending each read once

**The problem.** A read crosses the network twice before it is counted: 0.26 bytes a base for its second copy, and 0.58 for the scatter.
[An earlier estimate](bytes-before-pairs.md#why-the-scatter-stays-at-055) had one hop do both. Each read goes to the owner of its least 25-mer, who merges those that
overlap and passes on their consensus, their ends and their errors. Its CPU time and its balance had not been measured.

## What was built

The program `crates/reads/examples/merging` is in the commit "Measure the merging of reads at the owner of their least minimizer", and the next one removes it. One thread plays all owners.
It aligns reads by their minimizer, puts each into the nearest of the last 32 piles if it differs in four bases or fewer, and takes a vote. It then cuts the consensus into super-k-mers, with mostly one byte
for each read. All records are decoded again, and must give the k-mers of the reads on their own strands. The same code, given single reads, stands for the scatter: its 0.578 is close to the table's 0.57.
It was not built into the cluster, and it trims no adapters.

| Sample, 0.4 Gbases each | Scatter | Second hop | A pile as a whole | K-mers left to count | CPU s a Gbase: sort and merge, cut | Busiest of 64 and 240 owners |
|---|---|---|---|---|---|---|
| `plant`, 40x, k=83 | 0.578 | 0.164 | 0.069 | 40% | 2.3, 1.5 | 1.6, 3.6 |
| The same with `--families-per-mb 0.25` | 0.575 | 0.172 | 0.071 | 42% | 3.0, 1.8 | 1.9, 4.0 |
| Inbred `plant`, 13x, k=59 | 0.712 | 0.251 | 0.088 | 40% | 2.2, 2.1 | 1.7, 3.8 |
| `wheat`, k=83 | 0.586 | 0.147 | 0.061 | 38% | 2.9, 1.6 | 1.7, 3.7 |
| `skew`, k=83 | 0.744 | 0.167 | 0.061 | 35% | 2.4, 1.3 | 7.8, 28.6 |

Bytes are for each base, and the last column is over the mean. The first hop takes 0.26, and 0.03 more if each read must say which it is. Times are single runs of scalar code on a loaded machine.
Finding the least 25-mer took another 5.5 s in that code, and so did the plain scatter's cutting. With the table's vectors either should take 0.6.

## The choice

| Design | Bytes up to counting, for `plant` at 40x | Pairs of hosts that take reads with them |
|---|---|---|
| **A copy on [a ring](any-two-hosts.md), and the scatter** | **0.84** | **6% of those of 64** |
| The first hop is the second copy | 0.45 | All. Every batch is spread over every host |
| A copy on the ring, and then both hops | 0.68 | 6% |
| The first hop is a copy, and each owner sends its piles to a partner | 0.55 | None but three together |

- **The second design saves a quarter of the job's bytes, and loses reads with any two hosts.** That rules it out.
- **The third saves 0.16,** which is 3.7 s of the full job's network. It adds about 3 CPU seconds a Gbase, or 2 s, and a bulk exchange that must end before the next begins, where counting now overlaps the scatter.
  The table already merges equal and overlapping super-k-mers, so it would gain less than the 60% above. That is no clear gain between hosts, and a loss on one.
- **The fourth is the one to build if bytes are to fall further.** It saves 0.29. But a lost host's pairs must then be put together from single reads in the piles of all hosts, a batch is saved only after all
  reads have come, and a stream's acknowledgement needs a copy of its own. We did not build it, and its bytes are a sum of the measured parts.

**A wrong guess.** I expected deep transposon families to upset the balance. They hardly do, since their copies differ. Satellites do: in `plant` one 25-mer has 1.1% of all reads, and in `skew` 11%.
Each of these designs would need the table's [sample of hot minimizers](hot-kmers.md), and the second and the fourth would need it before the first read is saved.
