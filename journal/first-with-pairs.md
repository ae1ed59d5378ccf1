# The first version that used pairs, against the last that did not

**These figures are of `8f81d83` and the commits just before it.** [The benchmarks](../docs/benchmarks.md) have replaced them.
The inputs are [the yardstick's](README.md#all-entries).

## The time

Old and new ran in turn on one quiet machine of 32 AMD EPYC cores, as 8 nodes with 32 threads in all, with input and state
on tmpfs. Each figure is a median, with the worst run in brackets.

```sh
thresh assemble --nodes 8 --threads 32 -o out reads/*.fq    # 1e8ecc8 takes --threads 4, for each node
```

| Job | Commit, runs | `1e8ecc8`, s | Then, s | Ratio | CPU s, old and new |
|---|---|---|---|---|---|
| `wheat`, 100 Mb | `3af30ae`, 4 | 6.47 (6.84) | 4.53 (4.70) | 0.70 | 156, 109 |
| `wheat`, 500 Mb | `df11754`, 3 | 27.8 (28.9) | 19.6 (20.6) | 0.70 | 750, 527 |
| `--single --no-trim`, which gives the old bytes | `3af30ae`, 4 | 6.47 (6.84) | 6.37 (6.53) | 0.98 | 156, 152 |
| `--unitigs -k 31` | `3af30ae`, 4 | 1.88 (2.05) | 1.95 (2.03) | 1.04 | 47, 47 |
| The same, in another run | `ea5c78d`, 5 | 1.97 (2.03) | 2.09 (2.19) | 1.06 | 48, 51 |
| `--unitigs -k 31 --min-count 2` | `3af30ae`, 4 | 1.99 (2.12) | 1.97 (2.10) | 0.99 | 49, 49 |

| Against `wheat` on 8 nodes | Seconds | Ratio | Our aim |
|---|---|---|---|
| `outbred`, `noisy` and `skew` at 100 Mb | 5.34 (5.51), 5.14 (5.35), 4.52 (4.72) | 1.18, 1.14, 1.00 | 1.4 |
| `deep` at 100 Mb | 4.61 (4.89) | 1.02 | |
| `deep` at 500 Mb, one run, the first on its machine | 32.4 | 1.6 | 1.25, **missed** |
| 1,000 nodes at 100 Mb, one run at `ea5c78d`; the largest took 84 MiB | 20.0 | 4.1 | 3, **missed** |
| One of 16 nodes lost with its disk at 100 Mb, three runs at each of six moments (`bench/run default_loss`) | 5.27 to 6.02 (6.17), against 4.74 | 1.11 to 1.27 | 1.2 at 500 Mb, **missed** here |
| 500 Mb in `--memory 4000M` on a disk, one run; the peaks add up to 3,530 MiB | 49.6, against 20.8 | 2.4 | 2, **missed** |

At 500 Mb, the 19.6 s are: ingest 2.2, trimming 0.6, the sample 0.4, scatter 1.9, counting 4.2, linking and joining 0.5,
cleaning 1.8, anchoring 3.0, recruiting 1.0, extending 2.8, spelling 0.5 and publishing 0.3.

## The contigs

Genome fraction / exact auNG / cuts per Mb at 20 Mb, at `ff69072`. The rules were chosen on seed 1, where the contigs were
also compared with those of `thresh reference`. Duplication is 1.02 to 1.05 throughout.

| Input | `1e8ecc8`, seed 1 | Seed 1 | Seed 9001 | Seed 9002 | Our aim |
|---|---|---|---|---|---|
| `wheat` | 86.2 / 1,449 / 6.3 | 94.6 / 17,842 / 0.6 | 95.5 / 17,212 / 0.7 | 94.3 / 17,949 / 0.9 | 93 / 10,000 / 3 |
| `deep` | 82.2 / 1,146 / 10.3 | 90.9 / 13,748 / 1.6 | 91.8 / 12,398 / 2.4 | 91.0 / 14,122 / 2.5 | 89 / 7,000 / 4 |
| `noisy` | 84.3 / 1,104 / 28.1 | 91.0 / 14,851 / 4.9 | 92.3 / 14,788 / 3.7 | 90.3 / 14,357 / **7.3** | 85 / 5,500 / 6 |
| `outbred` | 87.8 / 516 / 9.3 | 93.5 / 8,938 / 5.0 | 94.4 / 8,739 / 4.6 | 92.9 / 8,334 / 6.1 | 90 / 5,000 / 8 |
| `thin` | 64.5 / 425 / 14.7 | 79.4 / 4,721 / 6.3 | 82.4 / 4,654 / 5.1 | 78.1 / 4,367 / **8.3** | 76 / 1,800 / 8 |

At 100 Mb and a fresh seed, `wheat` scores 93.8 / 17,817 / 0.9, and `deep` 85.7 / 10,862 / 1.7. For that `wheat`, the
reference took 79 s and 21.6 GB, and gave the same bytes. The simulator's `plant`, which is 0.5% heterozygous, scores
95.2 / 6,224 / 14.8 with a duplication of 1.11.

The other assemblers of the README's first table were run earlier, once each, on `wheat` with seed 1: SPAdes with k from 55 to 127 and ABySS with k=96,
both with pairs, and MEGAHIT with its defaults. [Real genomes and real reads](pairs-quality.md) are compared with
the same three. There ABySS had the longer exact pieces in four of eight samples, and thresh alone had no cuts.
[One table](quality-table.md) has the latest figures of quality, in which ABySS leads by 10% on one sample and by 2% on another.
