# Estimating the genome, and saying when an assembly is poor

**This fit at two values of k is gone.** [One profile at k=31](right-peak.md) has replaced it, and serves all stages.

## The problem

Up to commit `7af14d9`, the genome's size was the true k-mer occurrences divided by the highest peak of the first round's
spectrum. With pairs that round has a k of about 100. A heterozygosity of 0.3% then puts a variant into a quarter of the
k-mers, each of which has two alleles, and the depth is only 11, so the two peaks merge into one. Heterozygosity was not
estimated at all. A warning that an assembly is too small or too large is only as good as this estimate.

## What is built

The [sample](kmer-sample.md) already gives a spectrum at every k. The one at k=31 shows which peak is single-copy. A mixture
of negative binomials is then fitted at the greatest k that still has a depth of 16.

**Why not k=31 throughout?** In a repeat, a new allele has half of the depth but the old one does not, and a mutation often
makes a k-mer that another copy has. A greater k makes more of the genome unique. On 6 Mb of `outbred`, which has 0.30%, the
fit gave 0.24% at k=31 and 0.28% at the greater k.

**Two kinds of evidence for heterozygosity.** One is the weight of the peak at half depth. The other is the number of sampled
31-mers that differ in one base from another of like count, as in Smudgeplot. Each fails where the other holds:

| Sample | Truth | Peak at half depth, k=31 | Pairs of k-mers |
|---|---|---|---|
| `wheat`, 6 Mb | 0 | 0.00% | 0.10% |
| `noisy`, 6 Mb | 0 | 0.04% | 0.51% |
| Inbred `plant`, with GC bias, 5 Mb | 0 | 0.14% | 0.04% |
| The real wheat reads, an inbred cultivar at 13x | About 0 | 0.87% | 0.18% |
| `outbred`, 6 Mb | 0.30% | 0.24% | 0.43% |

Uneven coverage passes for a half-depth peak, and errors that recur in repeats pass for pairs. Both err upwards, so the lesser is
taken. If the peak claims more than twice what the pairs allow, the spectrum is fitted again without it. That took the real wheat's
size from 125 kb to 154 kb, where the reference has 150.

I had expected the mixture alone to be enough, since it was right on every input of the yardstick. The real reads showed that it was not.

## The result

Seed 42, which played no part in the design, one run each. The bars were 10% for size and 30% for heterozygosity. Diploids
and the tetraploid are the yardstick with fewer subgenomes. `plant` is from `thresh simulate`.

| Sample | Size: true, estimated (Mb) | Heterozygosity (%) | Coverage | Errors (%) |
|---|---|---|---|---|
| `wheat` | 20, 19.9 | 0, 0.00 | 40, 39.7 | 0.18, 0.18 |
| `outbred` | 20, 19.8 | 0.3, 0.31 | 40, 39.9 | 0.18, 0.18 |
| `thin` | 20, 20.1 | 0, 0.01 | 12, 11.8 | 0.18, 0.14 |
| `noisy` | 20, 19.9 | 0, 0.01 | 40, 39.8 | 0.5, 0.49 |
| `deep` | 20, 19.7 | 0, 0.00 | 40, 40.1 | 0.18, 0.18 |
| `outbred` at 12x | 10, 10.0 | 0.3, 0.26 | 12, 11.9 | 0.18, 0.14 |
| `wheat` at 6x | 10, 10.7 | 0, 0.00 | 6, 5.6 | 0.18, 0.14 |
| Inbred tetraploid | 10, 9.9 | 0, 0.00 | 40, 39.8 | 0.18, 0.17 |
| Inbred diploid | 10, 9.9 | 0, 0.00 | 40, 39.7 | 0.18, 0.17 |
| Outbred diploids | 10, 10.0 | 0.1, 0.09 | 40, 39.6 | 0.18, 0.17 |
| | 10, 10.1 | 0.5, 0.46 | 40, 39.3 | 0.18, 0.17 |
| | 10, 10.1 | 1.0, 0.88 | 40, 38.9 | 0.18, 0.17 |
| `plant` | 10, 10.4 | 0.5, 0.44 | 40, 39.0 | 0.18, 0.16 |
| Inbred `plant` | 10, 9.7 | 0, 0.07 | 40, 41.9 | 0.18, 0.16 |
| The same at 12x | 10, 9.6 | 0, 0.15 | 12, 12.7 | 0.18, 0.15 |

The real reads did play a part in the design. The human's 102 kb are estimated at 97 kb and 0.09%, and the wheat's 150 kb at
154 kb and 0.18%.

**Where it is wrong.** An inbred sample with uneven coverage shows a heterozygosity of up to 0.1%, or 0.2% if it is thin. Errors are
counted a quarter too low in thin reads. At 2% errors the size was 17% too high. Haplotypes that are over 1.6% apart are taken
for subgenomes, and closer subgenomes for haplotypes. Nothing larger than 100 Mb was tried.

## Completeness, and what it costs

Merqury looks up every k-mer of the reads in the assembly, which would need the table again after it has been freed. Instead the
sample keeps 16,384 of its 31-mers with their counts. The sample is chosen by content, so one scan of the contigs with the
same rule finds them.

By `perf` on `wheat` at 20 Mb with eight nodes, the sketch, the pass over the contigs, the fit and the page together take about
0.15% of the CPU time. The first version sorted the sample a second time, and the sketch now uses the order that the spectra leave.

## Warnings

A warning about an option that the user gave mostly waits for a poor result. I had assumed that `-k 31` or `--min-count 9` at a
depth of 10 would always do harm. On a small hexaploid, pairs and rescue made up for both, with an N50 of over 10 kb.
