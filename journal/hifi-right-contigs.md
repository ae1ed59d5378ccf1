# HiFi alone: from running to right

[The first version](hifi.md) ran from end to end. An independent tester and harder samples then showed where its contigs were wrong. Each figure is one run on a busy machine.

## The samples

Besides `cereal`, there was a second generator of reads, with log-normal lengths and error rates, slips of units of one to six bases that each site biases, and coverage that wanders by 30%.

| Sample | What it is |
|---|---|
| Knots | 30 random chromosomes with two knots each: tandem units of 2 to 30 kb, ribosomal DNA, satellites, inverted repeats, and duplications of 12 to 80 kb that are 0.006% to 0.4% apart |
| Arrays | 60 chromosomes with 4 to 9 units of 6 to 11 kb, 0.04% to 0.1% apart. Three chromosomes share each unit |
| The suite | 16 runs of `cereal`, the knots and *A. lyrata*, 11 of them at 15x |

Misjoins are too few to steer by. Counting the corrected reads that differ from their true tokens was far more telling, and found the largest cause at once.

## Misjoins in tandem arrays

Nearly all were in ribosomal DNA and other tandem units. The changes add up from row to row.

| Change | Mean auNGA of the suite, kb | Long misjoins | Cuts |
|---|---|---|---|
| Before | 934 | 15 | 722 |
| No overlap by a hot seed, whose list of places is not whole | 937 | 14 | 721 |
| A way through a bubble loses if it has a third of the other's support | 949 | 13 | 575 |
| A periodic read has no overlap by seeds of over three copies | 944 | 9 | 576 |
| The same at two copies, which was not kept | 927 | 11 | 650 |
| Overlaps of under half of their rivals go before any bubble is popped | 945 | 8 | 613 |

| Change | Miscorrected reads in the knots | In the arrays |
|---|---|---|
| Before | 173 | |
| A short read whose partners are periodic is no organelle's. It had been given the majority's tokens | 55 | 73 |
| A partner votes on every diagonal. The longest had been taken, which is the wrong one for half of the true partners | 52 | 40 |

The last raised the arrays' auNGA from 101 to 107 kb, but their misjoins from 9 to 12, and left the suite as it was. A greater penalty for real differences changed nothing that could be told from chance.

| auNGA in kb, long misjoins | thresh | hifiasm 0.25 |
|---|---|---|
| Knots, 15x | 182, 1 | 179, 6 |
| The same at 25x | 184, 2 | 193, 3 |
| Other knots, 15x | 177, 0 | 175, 13 |
| The same at 25x | 185, 0 | 199, 5 |
| Arrays, 15x | 106, 3 | 115, 7 |

The rules were tuned to these. What is left are stretches of an array without a variant, in which a longer overlap fits as well as the true one.

**Open.** In an array of equal units that is over a thousand deep, chance errors recur and pass for variants. A path can then lead from one flank to the other, or to another array: 60 units of 5 kb were written as 3.
Cutting wherever a contig enters such an array would stop that. It needs a test for periodic reads that two young transposons in a row do not pass.

## Haplotypes and subgenomes

| Problem | Rule | Result |
|---|---|---|
| Subgenomes under 1.3% apart were purged, and a duplication at an end fused two chromosomes | A section is *tied* if a third copy is under twice as far as its allele. Tied runs neither purge nor join | Hexaploids at 0.2%, 0.5% and 1% stay whole, and so do the subgenomes of a heterozygous tetraploid |
| Two inbred subgenomes | No read tells them from haplotypes. They are purged, with a warning from 0.3% on | |
| A duplication that was thin by chance took 55 kb of flank along | In an inbred sample a draft goes only if runs are four fifths of it | 96.4% to 97.5% of the knots |
| Haplotypes that cross in a short equal stretch make no bubble, so both ended there | After purging, ends are joined by the graph's only arc that is left | The rice hybrid at 20x went from 5 contigs to one of 2.0 Mb and a scrap |
| The arc leads into the purged haplotype | The contig goes through the start of that, and on to its allele | `cereal` at 0.05% and 24x went from 0.66 to 1.77 Mb |

The rice hybrid is now written 1.04 to 1.05 times, against the mean of its two haplotypes.

## Errors that recur

They are left as alleles in correction, since treating a lone minor allele as an error would also erase the one variant of a duplication. That was not tried.
A removed path of up to 12 reads is dropped if its support is under 40% of the usual. That took the alternates of 40 Mb of `cereal` from 13% to 1.2%. With twice as many such errors at 75x they are still 9%.

A plastid at 5 to 30 times the genome's depth has such errors at the depth of a haplotype, and is not thinned evenly. With six in 100 kb, 5 of 16 plastids were in pieces. Three rules made all 16 circles, of which three have one more contig beside them:

- Circles are taken by depth, before long bubbles are popped. That also keeps apart two molecules that share a repeat.
- A circle that lacks a deep way somewhere takes a thin one, but only after the bubbles are popped. Before, it went twice around.
- A draft that lies in a circle for four fifths of its length is an alternate.

## Bases

Voters are ranked by their differences from the tile, and an even number drops the worst. Where few reads span an array, those that end in it vote from either side, which took the cuts of seven samples from 254 to 192.
What is left at 25x is about one in a megabase, mostly runs that a third of the reads miscount alike.

## A contig within another

The search that short reads use took a seventh of the processor time of 40 Mb, nearly all on one thread. Each alternate asked about one k-mer, and was compared with every copy of that. It was on main from `49f3ea03` to `624b6c45`.
Now the owners of the markers say which drafts have a pair of tokens that no longer one has. That is not exact, since consensus can heal the one token that made a draft novel. It did so in scraps of arrays, so those are alternates too.

## Real reads

| Reads | Result |
|---|---|
| 100 reads of a moth's mitochondrion (marcelauliano/MitoHiFi `3048377`) | One circle of 15,316 bases, equal to the published one |
| Nine duplicated regions of human genomes, 2,459 reads (PacificBiosciences/paraphase `39bfb9f` and its history) | 2.4 Mb align to hifiasm's unitigs, with 1,181 differences. At 1,045, three reads or more have each version. Of the rest, more reads have thresh's at 83 and hifiasm's at 50 |

The truth of those regions is not known, and their edges are thin. No larger set of real reads could be had.

## Bytes, shares and memory

| Megabytes sent by 4 nodes, for 40 Mb at 25x | Correct | Again | Overlap | Layout | All |
|---|---|---|---|---|---|
| `7f85ab41` | 645 | 425 | 416 | 32 | 2,056 |
| Groups by the least id among a read's neighbours, and then among theirs | 652 | 355 | 293 | 63 | 1,895 |

Half was expected, but the seeds and their lists of places do not shrink. The layout grew since the reads go to their homes again after the new checkpoint of the overlaps.
Homes and tiles now follow the hosts' shares, which are set by the speed of cutting and revised before each round. That has not run on separate hosts.

A contig of 100 Mb at 15x took 91 MB on each of two nodes that had 100.

**The graph is still on one node.** The only bound that is known at the start is 150 bytes for every read, which would refuse 16 Gb on 4 GB, though a quarter of the reads are in the graph. Reads of nearly one length have a larger share.
An estimate after the first round would only fail earlier, and the checkpoint already keeps the work. Contracting the unitigs by shuffles is the real remedy, but cleaning and purging count and name single reads.
