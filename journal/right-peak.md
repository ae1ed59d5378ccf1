# Finding the right peak

**The profile is gone.** The depth is now [guessed and checked](early-guess.md), and the figures are [measured in the graph](measuring-afterwards.md).

## The problem

At `8f81d83` the depth of one copy was estimated three times: from the spectrum for the choice of k and the thresholds, from
the unitigs for the rules for pairs, and by a mixture model for the report. Each took the peak with the most k-mers, or their median.
A thin contaminant has many k-mers for few reads. With a tenth of the reads from one at 9x, 6 Mb of inbred `plant` was assembled at
k=63 instead of 101, its auNG fell from 22,098 to 6,320, its size was given as 29 Mb, and the warning asked for more reads. Reads
that were given twice put the errors at a count of two, where they passed for the genome.

## What is built

There is now one estimate, the profile. It is made from the [sample](kmer-sample.md) at k=31
before anything is counted, and takes about 10 ms.

- **The genome's peak** is the one with the most occurrences, where depth beyond 48 earns nothing. By k-mers alone a contaminant
  wins, and by occurrences alone an organelle does.
- **A thinner peak is foreign** if its k-mers have no relative that differs in one base, and it stands above a valley. Alleles and
  errors have such relatives, and the k-mers of poorly covered places make no valley.
- **Reads that are given twice** break an inequality that every mixture of Poisson distributions obeys. Counts are then halved.
- **The depth at another k** follows from the share of singletons that the sample has there.

## Options, and wrong guesses

The designs were tried on the samples of about 85 inputs: the simulator's, mixtures of those, the real reads, and ART's reads of
real genomes. Every figure is of one run.

| Question | Tried first | What it gave | Kept |
|---|---|---|---|
| Is the peak at half depth real? | Yes or no, by whether pairs of variants explain half of it. That is the design of `8f81d83` | Real haplotypes also differ by indels and whole segments, so the rice F1 sits on that edge. Its 2 Mb came out as 2.0 or 3.9 after an unrelated change, and as 2.6 at 20x | The pairs bound the peak's size from both sides, within the fit: 2.00 and 1.99 Mb |
| At which k are the figures read? | The greatest with a depth of 16, as at `8f81d83` | With a contaminant the second fit starts from a wrong depth: 5.6 Mb for 4 | One fit at k=31: 3.9 Mb. It costs precision: `noisy` has 0.43% errors for 0.5, where it had 0.49 |
| Do the unitigs refine the depth? | Yes, by their median near the estimate | In a 2% diploid the median slid into the alleles' peak, at 10.4 for 18 | No refining. The sample's figure is 2% to 5% above the unitigs' median |
| Which k-mers make a pair? | Any two that differ in one base | An error in a repeat pairs with a single-copy variant, so clean `wheat` looked like two individuals | Each k-mer pairs only with its most frequent relative |
| Where is the valley beside a contaminant? | At the first rise, as ever | `--min-count` came out as 2, 4 or 6 where the clean sample has 3 | Where a clean sample of that coverage has it |

The losers of the first two rows are in `8f81d83`. The other losers were a few lines each.

## The result

Estimates from reads at 40x, unless another coverage is given. Sizes are in Mb.

| Sample | Size: true, estimated | k | Foreign reads: true, estimated |
|---|---|---|---|
| Inbred `plant` | 4, 3.9 | 101 | |
| with 2 Mb at 9x | 4, 4.0 | 99 | 10%, 9% |
| with 10 Mb at 2x | 4, 4.0 | 101 | 11%, 10% |
| with 100 Mb at 0.3x | 4, 3.9 | 101 | 15%, 14% |
| with 12 Mb at 6x | 4, 3.7 | 97 | 30%, 32% |
| with 2 Mb at 20x | 4, 3.4 | 103 | 19%, 25% |
| `plant` at 0.5%, alone and with 2 Mb at 9x | 4, 3.6 and 4.0 | 83, 85 | 10%, 9% |
| The same, raw beside trimmed | 4, 3.9 | 79 | |
| The rice F1, once, twice, and at 20x | 2, 2.00, 2.00 and 1.99 | 83, 83, 57 | |
| with 4 Mb of *A. thaliana* at 5x, and at 10x | 2, 2.0 and 1.5 | 83, 85 | 20%, 19%; 33%, 50% |
| *A. lyrata* with rice at 10x | 10, 10.0 | 103 | 5%, 4% |
| Two haplotypes of *A. arenosa*, and with `--genome-size 4M` | 4, 7.9 with a warning that gives both sizes; 4.0 | 79 | |
| `hg002`, `pao1`, `wheat-baxter` | 0.102, 0.099; 0.100, 0.098; 0.150, 0.136 | | |

At 20 Mb, inbred `plant` with 10 Mb of `haploid` at 9x has an auNG of 26,544 on seed 31 and 23,819 on seed 77. The clean runs
have 26,450 and 23,819.

**A 2% diploid** is collapsed only when its size is given. At the k that its coverage allows, 79, a fifth of its k-mers are in both
haplotypes, and the contigs still made 131% of the genome. So k was held to where two fifths are shared, which is about 49. That gave
118% to 119%. On the two haplotypes of *A. arenosa*, which played no part in the choice, it took the total from 105% to 102%, and N50
from 22 to 49 kb. Once the rules for alleles had improved, two seeds of 10 Mb gave this:

| k | Share of the genome | auNG | Cuts a Mb |
|---|---|---|---|
| 51 | 112%, 112% | 8,129, 7,941 | 23, 24 |
| 63 | 116%, 116% | 8,461, 8,010 | 16, 23 |
| 79 | 122%, 122% | 7,098, 7,058 | 17, 20 |

So the limit is now a third, or a k of about 57. Three seeds of 20 Mb give 114%, 113% and 115%, with 23 to 25 cuts a Mb.

**Completeness** counted every k-mer beyond the first valley as the genome's. In deep or long reads, errors that recur in
repeats reach far beyond it. A k-mer now counts if the fit makes it more likely true than false, and if its most frequent relative
is too rare to explain it as an error.

Only errors outside the centre of a k-mer show such a relative, so as many again are taken off the missing k-mers. The truth here is the
share of the genome's own 31-mers that the contigs hold.

| Reads | At `8f81d83`: true, reported | Now |
|---|---|---|
| `wheat` at 150x | 100.0, 98.9 | 100.0, 100.0 |
| `noisy` | 99.7, 96.5 | 99.8, 99.1 |
| `noisy`, 2x300 | 99.9, 99.8 | 100.0, 100.0 |
| `wheat` at 12x | 97.4, 97.6 | 98.2, 97.6 |
| `wheat`, 2x75 | 85.1, 85.8 | 89.9, 90.2 |

## Where it is wrong

Close subgenomes were also read wrongly, which has [since been mended](subgenomes-or-haplotypes.md).

- A second genome at a half or a third of the depth looks like the haplotypes or subgenomes of one genome, if it has as many reads or
  is itself a polyploid. Rice with *A. thaliana* at half of its depth was taken for one genome of 8 Mb, and one `plant` at 12x beside
  another at 40x for one of 6 Mb, at k=69. Neither is named as a mixture. At 8x the k is right, but there is no warning either.
- A contaminant far below 0.3x cannot be told from errors. A deeper one is named only if it has 1 Mb of long contigs.
- GC bias skews the peak, so the size of a heterozygous `plant` comes out up to a tenth too small.

## Mate pairs among ordinary reads

Their mates were placed an insert away, and took the cuts of 10 Mb of *A. lyrata* from 0.8 to 1.4 a Mb. The harmful mates lie where
anchors are not indexed, so no rule that looks at one pair can find them. A whole lane shows what it is: in a paired-end one most
reads with room ahead of them face their mate, and in one of mate pairs a quarter do. Such a lane now recruits nothing, which leaves 1.0
cuts a Mb, against 0.7 without it at that commit. The rest comes from the greater k that its reads allow.

That made the contigs depend on how reads are divided into files, and has [since been replaced](mate-pairs.md#among-ordinary-reads). The alternative was to use no pair at all
once mate pairs are seen, which costs most of the contigs' length. Long reads were never placed, but their k-mers count. At 6x of
accurate ones, k rises from 103 to 117, auNG by 9%, and the cuts from 0.7 to 1.9 a Mb.
