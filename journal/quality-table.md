# Every figure of quality at `ecedba6`, and the floors of the tests

Options are the defaults, unless they are named. Simulated genomes have 20 Mb, and their three columns are the seeds 31, 301 and
302. No rule was chosen on the last two, apart from one check of the cuts. Scores are exact auNG / cuts per Mb. Results are
deterministic, so each figure is of one run.

| Sample | Aim | Seed 31 | 301 | 302 |
|---|---|---|---|---|
| Inbred `plant`, and the same with `--haplotypes collapse` | 24,000 / 2.5 | 26,627 / 2.1 | 25,917 / 2.1 | 27,376 / 1.6 |
| `plant` at 0.1% | 19,000 / 5 | 22,531 / 3.0 | 22,160 / 2.3 | 22,785 / 2.4 |
| `plant` at 0.5%, with a duplication of 1.06 | 10,000 / 8; 1.06 | 14,508 / 6.2 | 15,602 / 4.7 | 15,533 / 4.5 |
| Inbred `plant` with a contaminant, which the warning names | auNG within 15% | 26,733 | 26,209 | 26,809 |
| A 2% diploid, collapsed and given its size: share of the genome | 0.9 to 1.25 | 1.14 | 1.15 | 1.15 |
| A tetraploid of 10 Mb, 2% apart: share of the genome | Not collapsed | 0.99 | 0.99 | 0.99 |
| 200 kb at 0.5% beside 8 inbred Mb: its auNG (at `bb507ec`) | | 8,944 (1,520) | 10,390 (1,930) | 12,607 (1,644) |
| `wheat` | See below | 19,970 / 0.3 | 19,432 / 0.5 | 17,711 / 0.6 |
| at `8f81d83` | | 20,053 / 0.2 | 19,196 / 0.5 | 17,950 / 0.9 |
| `deep` | | 14,492 / 2.1 | 15,430 / 1.6 | 13,119 / 1.9 |
| at `8f81d83` | | 14,367 / 1.9 | 15,353 / 1.3 | 13,237 / 1.4 |
| `noisy` | Under 6 cuts | 17,139 / 4.7 | 16,734 / **6.6** | 14,559 / **6.6** |
| at `8f81d83` | | 16,732 / 5.7 | 16,579 / 7.1 | 14,569 / 6.4 |
| `thin` | Under 8 cuts | 7,121 / 6.6 | 6,912 / 7.5 | 6,025 / 6.4 |
| at `8f81d83` | | 4,721 / 7.7 | 4,995 / 8.3 | 4,469 / 6.3 |
| `outbred` | | 13,749 / 3.3 | 13,864 / 3.3 | 12,977 / 2.6 |
| at `8f81d83` | | 9,102 / 5.2 | 8,948 / 4.6 | 8,521 / 5.9 |

The last five profiles were to lose at most 3% of their auNG and gain at most 0.5 cuts, over three seeds. All do so, and `deep`
comes nearest, with 0.3 cuts. **`noisy` misses its limit on two seeds.** A tenth of its cuts are errors that recur in a satellite,
and are written as short contigs. Leaving out every such contig gave 6.0 on seed 302, but cost each sample up to 0.2 points of its genome.

| Real genomes and real reads | Aim | Figure |
|---|---|---|
| The rice hybrid: NGA50; duplication; estimated size | 25,000; 1.05; within 20% | 28,572; 1.03; 2.00 Mb of 2 |
| The same: [absent](alleles.md#what-is-absent-from-the-rice-hybrid); alternates | 0.5%; 25% | **1.41%**; 23% |
| HG002, Baxter and PAO1: NGA50, without a misassembly | The best other has 100,143, 5,754 and 55,421 | 100,164, 5,915 and 55,397 |
| The geometric mean of those ratios | 0.9 | 1.01 |
| *A. lyrata*, 10 Mb | 171,754 / 0.3 at `8f81d83` | 292,088 / 0.3 |
| *H. pylori*, 2x150 | ABySS has 136 kb / 5.4 | 134 kb / 0 |
| *S. aureus*, 2x150 | 274 kb / 2.8 | 247 kb / 0 |
| *Plasmodium*, 2x150 | 153 kb / 12.0 | 154 kb / 0 |
| *Plasmodium*, 2x250 | 148 kb / 234 | 183 kb / 0.5 |

The other assemblers were not run again. K-mer completeness, reported and true, is 100.0% and 100.0% for `wheat` at 150x, 99.95% and
99.97% for `noisy` at 2x300, and 92.1% and 92.0% for `wheat` at 2x75. That last assembly covers 69% of the genome, and warns.

## By QUAST, beside the others

Later, all assemblers were run again by `bench/run genomes`, for [the README's table](../docs/benchmarks.md#the-contigs). Our figures were those above.
**By NGA50 we lose on *S. aureus* by more than the exact auNG shows:** 185,576, against 243,755 for SPAdes and 246,679 for ABySS. Our contigs also cover only 91.0% of
the hybrid's first parent, where MEGAHIT's cover 98.0%. Together with the alternates they cover 97.3%.

## The floors that were lowered

[`quality.rs`](../crates/thresh/tests/commands/quality.rs) fails when a figure falls. Five changes of the rules traded one figure for
another, and lowered its floor. `f4c71ba` raised the floors to the present figures, which restored some of them.

| Commit, and what it bought | Floor | Was | Became | Is |
|---|---|---|---|---|
| `08b9d56`, one profile of the genome: 7% more auNG | `plant` at 0.5%: genome fraction; cuts | 96.1; 12.2 | 95.9; 13.3 | 97.2; 6.4 |
| `400480d`, depths corrected for GC and merged alleles: 4% more auNG here, and twice as much at 0.5% | Inbred `plant`: cuts | 2.5 | 3.1 | **2.9** |
| `8fb5f7f`, faint relatives and stricter hits: 0.8 and 3.3 fewer cuts | `plant` at 0.1%: auNG | 19,600 | 19,200 | 19,600 |
| | `plant` at 0.5%: auNG; duplication | 13,900; 1.065 | 13,200; 1.07 | **13,200**; 1.065 |
| `be0b879`, longer dips and less trust in short anchors: 2.2 fewer cuts when thin, and 11% more auNG at 2x75 | Thin `wheat`: genome fraction; auNG | 85.1; 8,100 | 84.9; 7,600 | **83.8; 7,500** |
| | `wheat` at 2x75: cuts | 4.4 | 5.7 | **5.7** |
| `0133b95`, no dip is crossed from a likely error: 2.2 fewer cuts on `noisy`, and 0.5 on these two | Thin `wheat`: genome fraction; auNG | 84.9; 7,600 | 83.6; 7,500 | **83.8; 7,500** |
| | `plant` at 0.1%: genome fraction | 96.9 | 96.6 | 96.9 |

Those in bold are still below their best. Inbred `plant` would meet 2.5, at 2.1, without the rules for heterozygous stretches
and for loops. With them it has 2.6, which is three more cuts in its 6 Mb.

At `d6e08db`, the contigs and scaffolds of the real reads of HG002, of wheat and of PAO1, with and without its mate pairs, are byte for byte those of `4640ed9`.
