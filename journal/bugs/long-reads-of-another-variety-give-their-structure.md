# Long reads of another variety give the contigs their structure (open in part)

**Found by.** The developer of the long reads, a model.

**How it showed.** A variety differed in 0.5% of its bases, and had two stretches between repeats in the other order. With its long reads, the sample's contigs had that order, and no warning.

**Cause.** So few differences pass for errors of the long reads, and no pair spans the repeats.

**Fix.** The survey already measured the share of the anchors that the reads' genome has, but allowed 67%, for the sake of alleles. Ten inbred samples have 99.8% or more with their own HiFi reads, and 97% with Nanopore reads. So a sample without alleles must have 95%, less half of what errors take, since real errors recur more than simulated ones.

**Test.** `long_reads_that_differ_as_alleles_do_are_used_only_if_the_sample_has_alleles`, which fails without the fix.

**Cost.** Real long reads whose errors recur more than that allows would not be used. None were at hand.

**A stricter line was tried.** These are the percentages of the anchors that the reads' genome seems to have, for 5x of 1.5 Mb of *Arabidopsis*, with errors that prefer runs of one base:

| The variety differs in | HiFi | Nanopore |
|---|---|---|
| Nothing | 99.8 | 100.3 |
| 0.05% | 99.4 | 100.8 |
| 0.1% | 96.8 | 95.3 |
| 0.2% | 94.0 | 93.7 |

To catch 0.1%, the line would have to be at 98%, where it is at about 92% for HiFi. The sample's own reads would then be refused if a third of their errors recurred, and no real reads were at hand to show that they do not.
A line of 80% for heterozygous samples would suit two haplotypes, which give at least 89%. But four of which each has its own alleles can give 64%, as in a potato. So both lines stay.

**Counting only substitutions was tried.** The errors that recur are mostly indels. So a missed anchor counted only between two hits on one diagonal. For 5x of 1 Mb of *A. lyrata*:

| The variety differs in | HiFi | Only substitutions | Nanopore | Only substitutions |
|---|---|---|---|---|
| Nothing | 99.9 | 100.0 | 98.3 | 99.4 |
| 0.05% | 98.5 | 98.7 | 96.8 | 98.8 |
| 0.1% | 96.8 | 97.1 | 94.7 | 97.6 |
| 0.2% | 93.7 | 94.2 | 93.0 | 95.9 |
| The line, with the same allowance for errors | 92 | 94.5 | 67 | 82 |

That would move the limit for HiFi only from 0.25% to 0.19%. The rest of the margin is for alleles that thin short reads do not show, and for another plant of the same line. Noisy reads hide half of the differences from it, so heterozygous samples would need both counts. It was left out.

**Still open.** A variety under 0.25% apart passes, and so does one under 1.3% with noisy reads or a heterozygous sample. For one that differs only in its order there is no fix: both kinds of reads are then those of a sample with that order.
[The script](../../tests/known/genomes/long-reads-of-another-variety-give-their-structure.py), at 0.1%, is expected to fail.
