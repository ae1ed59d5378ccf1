# Assembling HiFi reads alone

## The problem

Wheat groups order 20x to 40x of HiFi, often with no short reads. hifiasm needs 350 to 700 GB on one machine for that. At `a0476b4d`, thresh counted such reads' k-mers and made contigs of about 1 kb.
The aim is 16 Gb at 25x (400 Gbases, 27 million reads) on 64 hosts of 4 cores and 4 GB in 4 minutes, where a byte that is sent costs 8 ns.

A prototype in one process had shown that reads can be corrected and overlapped as strings of *tokens*, without aligning bases. This entry is about making that a job of a team, and about what it got wrong.
[`rules/src/hifi`](../crates/rules/src/hifi/mod.rs) has the rules. The first version is `5d5de3f0`.

All times here are processor seconds of a build with overflow checks, on a machine that others kept busy. Each is one run. Nothing has run on separate hosts, or above 100 Mb.

## The design for a team

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A token's size | 4 bytes: 22 bits of hash, 8 of length, a strand and a flag | The prototype's 16 had the token's origin, to spell it by. Spelling now compares the uncorrected reads with the draft, so none is needed, and a wrong token in a draft heals |
| Ids | The rank of a hash of the bases. Equal reads become one with a weight | Positions in the files would decide ties by order |
| Hot seeds | Owners count a bucket as it streams by, and list only the least ids. A seed that one read has five times is dropped | Sorting a bucket needs all of it in memory |
| Partners | Reads with the same least seed of one copy share a bucket, which fetches each partner once, in waves that fit a quarter of the pool | Grouping by the labels of the round before should halve the last two rounds' bytes. It changes no result, and was left for later |
| The voters' bases | Every node is told which tile wants which read (8 bytes a read and node), and the batches are scanned again | Keeping them takes 100 GB. Sending them by hash to meet their ballots sends them twice |
| The graph | Reduced at the reads' homes, and cleaned on one node | Cleaning by shuffles takes hundreds of steps. The bound is 80 bytes a read and 32 an arc, or 7.3% of each haplotype of `cereal` |

### What it costs

`cereal` of 100 Mb at 25x (seed 7702, 2.6 Gbases) on 4 nodes with 2 GB in all, at `646301dc`: 73 s, or 28 s for each Gbase. It spilled nothing, and took 1.36 GB.

| Phase | Ingest | Cut | Correct | Again | Overlap | Layout | Consensus |
|---|---|---|---|---|---|---|---|
| Share of the time | 12% | 13% | 29% | 17% | 12% | 1% | 15% |
| Bytes sent for each base | 0.25 | 0.03 | 0.62 | 0.40 | 0.40 | 0.03 | 0.23 |

On many nodes all but the first grow by a third, to 2.5 bytes in all. Scaled to 400 Gbases that is 11,000 s and 8,000 s for the bytes, or 75 s on 256 cores, before waiting and the layout. This is an estimate.
The cutter is the largest part, with 22% in all, since each read is cut twice.

### The layout on one node

A made-up graph of 5.5 million reads, with a small bubble every 40, a short false arc every 10 and an unresolvable fork every 500, had not been cleaned after 78 s. Ids are hashes, so each step along a path missed the cache, and each fork was searched for a bubble in every pass.
Numbering the reads along their paths, testing whether two paths of a fork meet before searching, and ending after three passes gave 12 s together, of which 7 build the graph. It took 785 MB, against a bound of 801.
Contracting unitigs by shuffles first would lift the bound, which a heterozygous genome of over 16 Gb passes on a node of 4 GB.

## The contigs

Each cell has auNGA in Mb, long misjoins, and cuts for each Mb. `cereal` has 9 Mb (seed 1), *large* is 30 Mb (seed 5), and *second* is 6 Mb (seed 7701). The changes add up from row to row.

| Change | `cereal`, 25x | `cereal`, 15x | Large, 25x | Second, 15x |
|---|---|---|---|---|
| The prototype's rules | 1.39, 1, 24 | 0.82, 2, 45 | | |
| Purge; end where under three reads go on; keep only telomeres beyond the last cut | 1.37, 1, 12 | 0.80, 2, 10 | | |
| Align the spellings of arrays and telomeres | 1.37, 1, 2.0 | 0.80, 2, 6.4 | | |
| Purge an inbred sample only if both drafts together are thin | 1.38, 1, 2.0 | 0.81, 2, 8.1 | 5.86, 0, 2.5 | |
| Remove bridges of low support; choose among equally long ways by support; contigs get the votes before alternates | 1.38, 1, 1.8 | 0.87, 2, 8.1 | 5.86, 0, 1.5 | |
| Remove bridges whose shorter overlap is beaten on both sides | 1.68, 1, 1.7 | 1.37, 2, 6.1 | 5.86, 0, 1.5 | |
| Let a weak token of either read excuse a clash at an end | 1.68, 1, 1.7 | 1.63, 2, 7.3 | 6.31, 0, 1.6 | |
| The rules for deep molecules | 1.68, 1, 1.7 | 1.63, 2, 6.9 | 6.29, 0, 1.6 | 0.99, 2, 8.4 |
| Cut arcs that are beaten by 30% at one end and at all at the other; a tip needs a rival of a third of its overlap | 1.68, 1, 1.7 | 1.63, 2, 6.9 | | 1.34, 1, 6.0 |
| Of several diagonals, take one without a conflict | 1.70, 0, 1.6 | 1.66, 0, 9.1 | | 1.58, 0, 5.6 |
| hifiasm with `-f0 -l0` | 1.71, 0, 12.5 | 1.83, 1, 5.9 | | 1.98, 0, 3.5 |

The second sample was meant as the check, and had half of hifiasm's auNGA. The last two rows came from looking at it, so [the benchmarks](../docs/benchmarks.md#hifi-reads-alone) have a third.

Most breaks were at duplications that differ in one base of several thousand. One read whose error hides its variant is corrected to the other copy, and then bridges the two.

### What did not work

- **Support for every bubble.** Choosing the way whose worst read has the most friends took 5 Mb of young repeats from no misjoin to two, and `cereal` from one to three. The way that skips a tandem copy has the most. It now decides only between ways of one length.
- **Removing bridges before the short arcs** gave 1.10 for 1.37 at 15x. **Letting a bridge's rivals be 30% shorter** mended one sample and gave another a misjoin.
- **Purging by a draft's own depth** moved true copies of duplications to the alternates at 15x, where 20 reads scatter by a quarter.
- **Demanding long tails before a read is broken** changed nothing by itself. The guess was that reads across an array of GAA were cut as chimeras. They were whole, and their overlap had a clash.
- **A strand test** would remove the errors that recur in `cereal`, since they follow one strand's context. Real HiFi reads are made of both strands, so it was not tried. Those errors give alternates of 12% to 18% of an inbred genome.

## Haplotypes

Haplotypes that are 0.2% apart share no read, so popping bubbles does nothing: `plant` was written 1.99 times. Pairs of tokens that the drafts have at most four times tell them apart from subgenomes: a tenth are shared at 1%, and a hundredth at 2%.
With purging, `plant` at 0.2% and at 1% and `cereal` at 0.5% were written 1.00, 1.00 and 0.99 times, with 99.98% covered, and each chromosome was one contig.
The rice hybrid of 2 Mb went from 1.86 times to 1.13 in four contigs, of which the longest has 1.17 Mb. One stretch differs too much for runs to be found.

## Deep molecules

The test is a plastid of 152 kb at 2,000x beside 2 Mb at 25x, with three places in 100 kb at which a fifth of the reads have the same wrong base.

| Rule | Contigs, of 2 |
|---|---|
| Thin a read by its least solid count, after one round | 60 |
| Thin it by its median count, unless one seed has about one copy | 58 |
| Also let such reads use no rare seeds | 56 |
| Meet the partners of four hot seeds. If they span the read, thin it in the first round, and give it the majority's tokens | 2 |

Counts cannot do it. In 16 Gb the plastid is 90,000 deep, so each chance error recurs as often as a seed of one copy, and looks like the junction of two young transposons. Only the partners differ: at a junction they leave.
Reads of tandem arrays are exempt, or satellites would lose the variants that place them.

A sample that is deep as a whole first went through that rule too, and 300 kb at 800x and 1,500x gave 24 and 11 contigs. Such a sample is now thinned to 45x by its counts: 300x and 1,500x give one contig without a wrong base.
With three times as many errors that recur, 800x still gives 8 contigs. At that depth each of them is an allele.

Thinning at first also ran in the round that finds the overlaps, and left arcs to reads that were gone. Random genomes of nested repeats found that panic after 163 tries.

## What followed

[The next entry](hifi-right-contigs.md) mends misjoins, haplotypes and organelles, and has the first real reads. [Another](hifi-beside-short-reads.md) chooses between HiFi and short reads.
