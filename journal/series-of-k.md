# Which values of k, and how the default compares

**This series now serves only single reads.** Pairs mostly take [one round](piles.md), and all k are [chosen from a sample](kmer-sample.md).

## The problem

Repeats need a large k: the unitigs of the true `wheat` genome cover 69% at k=95 and 86% at k=127. But 150-base reads
at 40x cover a 127-mer only five times, so that graph is full of gaps. Each round costs a whole pass over the reads,
which leaves room for three. The measures are those of [cleaning.md](cleaning.md).

## How many rounds

Exact NG50 in kilobases, for ART reads at 40x:

| Series | *E. coli* | *H. pylori* | *S. aureus* | *V. cholerae* |
|---|---|---|---|---|
| 95 | 83 | 82 | 81 | 99 |
| 79, 127 | 126 | 83 | 86 | 138 |
| 95, 127 | 118 | 83 | 99 | 131 |
| 63, 95, 127 | 133 | 83 | 123 | 167 |
| 63, 111, 127 | 133 | 83 | 131 | 167 |
| 79, 111, 127 | 133 | 83 | 137 | 167 |
| 63, 95, 111, 127 | 133 | 83 | 137 | 167 |
| limit: unitigs of the true genome at 127 | 133 | 83 | 137 | 167 |

The third round pays and a fourth hardly does. Carried contigs fill every gap except those that span a branch of the
round before, so the middle k should be near the last. The first is 63 and not 79 because it must be chosen before the
coverage is known.

## How far to go

`wheat` at 10 Mb, by the coverage of the last round's k-mers (approximate):

| Reads | Last k | Coverage | Fraction | auNG | Cuts | False joins |
|---|---|---|---|---|---|---|
| 20x, after 63 and 79 | 95 | 6.3 | 69.4 | 600 | 3.7 | 3 |
| | 107 | 4.8 | 80.8 | 859 | 9.1 | 8 |
| | 115 | 3.9 | 81.8 | 915 | 14.5 | 42 |
| | 123 | 3.0 | 82.0 | 754 | 21.4 | 102 |
| 40x with 0.5% errors, after 63 and 95 | 111 | 6.1 | 85.4 | 968 | 55 | 1 |
| | 119 | 4.7 | 86.5 | 1,144 | 47 | 14 |
| | 127 | 3.4 | 86.6 | 1,042 | 45 | 71 |

Below a coverage of 4, contiguity stops rising and false joins multiply. So the last k is the greatest with an expected
coverage of 4, and the middle one the greatest with 8. That gives 63, 111 or 113, 127 at 40x, and 63, 81, 113 at 20x.

**Not kept: stepping down when coverage turns out low.** At 10x, the series 63, 25, 79 instead of 63, 79 raises a
haploid's auNG from 4,775 to 19,133, with 7.0 cuts instead of 2.7. But at 6x, cuts rise from 17 to 114, and a hexaploid
at 10x falls from 338 to 276. Below about 15x, a haploid is better served by a series with a lower k in it.

## The default against its peers

Fraction / auNG / cuts on `wheat` (`bench/quality/polyploid.sh`). The rules were chosen on seed 1 at 20 Mb.
A later filter added half a point to the default's fraction ([cleaning.md](cleaning.md#doubt-follows-the-rival)).

| Assembler | 20 Mb, seed 1 | seed 2 | seed 3 | 100 Mb, seed 1 |
|---|---|---|---|---|
| thresh | 85.7 / 1,448 / 7.1 | 86.3 / 1,522 / 7.6 | 87.1 / 1,514 / 6.2 | 84.4 / 1,442 / 5.7 |
| thresh `-k 95` | 68.5 / 572 / 0.1 | 69.8 / 610 / 0.0 | 71.8 / 610 / 0.2 | 67.7 / 567 / 0.0 |
| ABySS 2.3, k=95 | | 69.6 / 587 / 0.3 | | |
| MEGAHIT 1.2.9, k=95 | | 67.4 / 620 / 9.9 | | 65.7 / 579 / 9.8 |
| Minia 3.2, k=95 | | 42.2 / 519 / 96.7 | | |

At 20 Mb, on 8 threads of a busy machine, the default took 10.2 and 6.7 s in two runs, against 2.9 and 1.8 s for
`--unitigs -k 31`.

NGA50 in kilobases (misassemblies), by QUAST 5.2, and seconds on 8 threads of a busy machine
(`bench/quality/bacteria.sh`). Minia and ABySS are shown at the better of k=63 and k=95.

| Assembler | *E. coli* | *H. pylori* | *S. aureus* | *V. cholerae* |
|---|---|---|---|---|
| thresh | 133 (0), 3.7 s | 83 (0), 2.9 s | 131 (0), 3.2 s | **143** (0), 2.5 s |
| MEGAHIT | 133 (1), 58 s | 87 (0), 22 s | 137 (3), 41 s | 231 (3), 53 s |
| Minia | 67 (0), 9 s | 55 (0), 5 s | 54 (0), 19 s | 79 (0), 9 s |
| ABySS | 64 (0), 28 s | 55 (0), 9 s | 51 (0), 20 s | 79 (0), 28 s |

The aim was 0.9 times the best. Three genomes reach 0.95 or more; *V. cholerae* misses, at 0.62. Even its true unitigs
at k=127 reach only 0.72. MEGAHIT goes on to k=141 and collapses short repeats: the contig that sets its NGA50 is 506
bases shorter than the stretch of genome that it spans. We lose the rest to a few gaps beside branches, which is luck:
the default's middle k is 113 there, and 111 gives 167. Other seeds, and five ways to go further, are in
[beyond-unitigs.md](beyond-unitigs.md).
