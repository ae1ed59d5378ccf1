# A simulator as hard as a plant

## The problem

Our rules were fitted to the profile `wheat`, and did badly on real samples. That profile has no heterozygosity, no
indels, no organelles, no GC bias and no duplicates. Its quality scores are painted on after the errors, and its
families of transposons stop growing at 100 Mb. The profile `plant` adds all of these. It still has to compute any read
from its number, so that each host can make its own shard of a 16 Gb genome. The older profiles' bytes are unchanged.

## How indels and nesting keep random access

An indel shifts everything after it, so a position cannot usually be read without the indels before it.

| What | How |
|---|---|
| Nested transposons | A chromosome is tiles of a fixed 64 kb. Each read replays the six or so insertions into its tile, and the last copy is cut to fit. |
| Indels between copies | A copy is made of equal blocks, each taken from its family with its own shift of up to 15 bases. Shifts do not add up. |
| Heterozygous indels | Positions count along the union of both haplotypes, and an indel is a run that one of them lacks. |
| GC bias | A fragment is drawn again with a probability that depends on its GC. |
| Duplicates | A pair takes the fragment of an earlier pair, in whichever shard that is, and gets its own errors. |
| Errors | The score is drawn first, and the error from the score. |

This costs time. A shard of 16 Gb is made at about 58 Mb of reads for each CPU second, and one of `wheat` at about 270
(one run each, with the development build).

## Scoring

`thresh score` cuts a contig wherever it differs from `genome.fa`. IUPAC letters cover SNPs, but there are 500
heterozygous indels in each megabase, so a perfect assembly would have had some 250 cuts in each. Writing both
haplotypes would count a rightly collapsed assembly as half of the genome, and cut it at each switch. A file of variants
beside the genome is easily forgotten. So `genome.fa` holds the union, with the bases of each indel in lower case and a
header that says so. The scorer lets a contig have all of such a run or none. A test scores a mosaic of both haplotypes
without a cut.

For a genome that is too large for `thresh score`, `--verify-contigs` [scores a sample of the contigs](trace-of-the-full-job.md#the-contigs-from-outside) in the same way.

## A wrong guess

I first gave every genome the 4,096 families that make the largest have 100,000 copies at 16 Gb. At 20 Mb nearly all of
them then had one copy or none, and the inbred plant was far easier than `wheat`: its exact auNG was 82,698. The number
of families now grows as it does in `wheat`, up to 4,096. The largest has 644 copies at 20 Mb, and a test counts
between 70,000 and 140,000 at 16 Gb.

## What the default assembly makes of it

These are 20 Mb at 40x with seed 1, assembled at about `ba0e339`.

| Sample | Genome, % | Exact auNG | Cuts per Mb | Duplication | Estimated size, Mb |
|---|---|---|---|---|---|
| `--profile plant` | 95.7 | 4,301 | 14.9 | 1.27 | 44.1 |
| The same with `--heterozygosity 0` | 97.2 | 22,854 | 2.0 | 1.04 | 21.9 |

The true size is 20.2 Mb. The heterozygous hexaploid is therefore a miss: many alleles stay apart, and the estimate of
the size is doubled. No rule had been fitted to this profile.

## What it still lacks

It has no structural variants between haplotypes, no solo LTRs from recombination, no organellar DNA in the nucleus, no
indel errors and no errors that depend on the sequence. No satellite array is longer than 8 kb. Its rates are round
figures, and were not fitted to real reads.
