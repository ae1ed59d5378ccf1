# The paired assembly on inputs that its rules were not chosen on

**The figures for thresh have been replaced** by those of [one table](quality-table.md). Those of the other assemblers still serve.

The [rules for pairs](pairs.md) were chosen on one simulated library. This entry tries them on other inserts and on real
genomes. Every figure is from one run, and thresh's are from commit `8451bf0` unless the text says otherwise.

## Real genomes, beside other assemblers

`bench/run genomes` sequences four bacteria, 2 Mb of human chromosome X and 2 Mb of *Plasmodium falciparum* chromosome 12
with ART at 40x. The libraries are 2x150 with inserts of 400 ± 40, and 2x250 with 550 ± 55. SPAdes 3.15 runs with `--isolate`,
MEGAHIT 1.2.9 with its defaults, and ABySS 2.3 with k=96 or 128, which was not tuned. Contigs are compared, and not scaffolds.

Each cell is exact auNG in kb / cuts per Mb / misassemblies by QUAST. A dash marks a run that had not finished, on a
heavily loaded machine, when this was written.

| Genome | Reads | thresh | SPAdes | MEGAHIT | ABySS |
|---|---|---|---|---|---|
| *H. pylori* | 2x150 | 124 / 0.0 / 0 | 98 / 1.8 / 0 | 104 / 11.6 / 0 | 136 / 5.4 / 0 |
| *S. aureus* | 2x150 | 246 / 0.0 / 0 | 178 / 1.5 / 0 | 105 / 11.9 / 3 | 274 / 2.8 / 0 |
| *V. cholerae* | 2x150 | 228 / 0.0 / 0 | – | 185 / 9.9 / 3 | 202 / 4.8 / 0 |
| *E. coli* | 2x150 | 174 / 0.0 / 0 | – | 123 / 15.0 / 1 | 161 / 10.1 / 0 |
| Human | 2x150 | 1,464 / 0.0 / 0 | 233 / 15.1 / 1 | 122 / 31.9 / 4 | 254 / 1.0 / 0 |
| *Plasmodium* | 2x150 | 103 / 0.0 / 0 | 95 / 12.5 / 0 | 21 / 118.5 / 2 | 153 / 12.0 / 0 |
| *H. pylori* | 2x250 | 125 / 0.0 / 0 | – | – | – |
| *S. aureus* | 2x250 | 246 / 0.0 / 0 | – | – | – |
| *V. cholerae* | 2x250 | 213 / 0.0 / 0 | – | – | – |
| *E. coli* | 2x250 | 167 / 0.0 / 0 | – | – | – |
| Human | 2x250 | 760 / 0.0 / 0 | – | 67 / 499.9 / 9 | 77 / 207.5 / 1 |
| *Plasmodium* | 2x250 | 129 / 0.0 / 0 | – | – | 148 / 234.1 / 0 |

The aim was an exact auNG at least that of the best other assembler, with no more misassemblies. No contig of ours has a
wrong base or a misassembly. **The aim for auNG is missed four times, always to ABySS:** by 9% on *H. pylori*, by 10% on
*S. aureus*, and on *Plasmodium* by 33% at 2x150 and 13% at 2x250. In those three genomes at 2x150, ABySS correctly crosses 15 gaps
between contigs of ours of more than 4 kb. Of those, 14 are tandem repeats with units of up to 102 bases, where we stop by rule.
[Later rules](repeats-in-real-genomes.md) cross those that a read spans, and the [present figures](quality-table.md) are level with ABySS or ahead, but for *S. aureus*.
The other assemblers' many cuts at 2x250 were not examined.

With `--real`, the suite also takes real reads. These differ from their references, so exact auNG says little, and each cell
is QUAST's NGA50 / genome fraction / misassemblies.

| Sample | thresh | SPAdes | MEGAHIT | ABySS |
|---|---|---|---|---|
| 100 kb of the human HG002, 30x | 67,931 / 98.1 / 0 | 3,666 / 97.6 / 0 | 100,143 / 98.3 / 0 | 10,697 / 98.3 / 0 |
| 150 kb of the wheat Baxter, 13x | 3,697 / 92.5 / 0 | 5,754 / 89.4 / 3 | 5,309 / 91.1 / 2 | 254 / 57.6 / 0 |

## Other inserts

The input is the yardstick's `wheat` at 10 Mb, with normally distributed inserts. In the mixture, half of the lanes have each size.
Each cell is genome fraction / exact auNG / cuts per Mb. The aim was to gain on `--single` with at most 3 cuts a Mb.

| Inserts | Seed 1 | With `--single` | Seed 2 | With `--single` |
|---|---|---|---|---|
| 250 ± 30 | 93.4 / 8,571 / 0.8 | 87.2 / 1,540 / 2.7 | 92.9 / 8,218 / 0.2 | 86.4 / 1,479 / 1.9 |
| 550 ± 150 | 94.7 / 34,807 / 2.3 | 87.2 / 1,547 / 2.0 | 94.0 / 30,533 / 1.4 | 86.5 / 1,474 / 1.9 |
| Both | 95.7 / 26,086 / 0.8 | 87.2 / 1,556 / 2.2 | 95.4 / 23,359 / 1.1 | 86.4 / 1,469 / 2.8 |

**At first, 550 ± 150 had 6.0 cuts a Mb.** Of the 45 faulty contigs, 43 were shorter than 1.4 kb, and the pieces of many lay
a multiple of 340 bases apart, which is the unit of a satellite. Mates were accepted with inserts from 232 to 953. That range is
wider than the unit, so the mates of a neighbouring unit were placed on this one. Where they were the only reads, nothing
contested their variant, and it was written into the flank: the part of an extension that is kept at an open end.

These remedies apply where a 24-mer recurs in the outermost 1,000 bases of a contig. They were tried on seed 1, at commit
`1140a31`, by editing the paths of `graph.gfa`. Seed 2 was run only afterwards.

| In a tandem repeat | 550 ± 150 | `wheat`, 20 Mb | *Plasmodium*, 2x150 |
|---|---|---|---|
| Keep the flank | 95.0 / 34,816 / 6.0 | 95.1 / 17,937 / 1.2 | 99.96 / 102,619 / 0.5 |
| Drop it | 94.5 / 34,803 / 2.2 | 94.6 / 17,922 / 0.5 | |
| **Keep it as far as reads with a k-mer in the anchor reach** | 94.7 / 34,806 / 2.3 | 94.8 / 17,924 / 0.5 | 99.94 / 102,568 / 0.0 |
| The same, only for units of 200 bases or more | 94.7 / 34,810 / 2.3 | 94.8 / 17,926 / 0.5 | 99.95 / 102,574 / 0.5 |

The third is built. It costs `wheat` 0.4 points of genome fraction, and removes more than half of its cuts.

## Without pairs

`--single` is at least as good as the assembly of `1e8ecc8`, on the yardstick at 20 Mb and seed 1.

| Input | `1e8ecc8` | `--single` |
|---|---|---|
| `wheat` | 86.2 / 1,449 / 6.3 | 86.2 / 1,449 / 3.2 |
| `deep` | 82.2 / 1,146 / 10.3 | 82.2 / 1,161 / 6.2 |
| `noisy` | 84.3 / 1,104 / 28.1 | 84.3 / 1,107 / 25.3 |
| `thin` | 64.5 / 425 / 14.7 | 64.5 / 425 / 13.9 |
