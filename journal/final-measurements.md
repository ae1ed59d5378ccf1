# Final measurements

The first section has the runs behind [the benchmarks](../docs/benchmarks.md). **The others are of earlier versions.**

From `e912bd9` down, they were taken against [the baseline](baseline.md), commit `cfd9efd`, in turns, on fresh and otherwise idle virtual machines of 32 AMD EPYC cores. The inputs
are on tmpfs. They are the simulator's at `e912bd9`, and the yardstick's in the others, whose versions used no pairs. Times are from
launch to exit, and every timed run that was made is here.

## At `c709326c`

The versions ran in turn on 32 idle cores, with the reads on tmpfs. The two larger jobs kept their state on the disk. Each version gave one checksum for each job. [Separate hosts](losses-on-64-hosts.md) have their own entry.

| `plant` | Seed | Seconds | `4f0f696` | Ratio of the medians | CPU s |
|---|---|---|---|---|---|
| 100 Mb | 9622 | 4.48, 4.55, 4.97 | 10.43, 9.45, 9.33 | 0.48 | 112, from 231 |
| 500 Mb | 9623 | 20.5, 19.3, 21.0 | 45.9, 41.5, 41.3 | 0.49 | 570, from 1,130 |
| 1.5 Gb in 56G | 9624 | 74.1, 65.6, 74.5 | 135.1, 118.2, 126.8 | 0.58 | 1,822, from 3,291 |
| 2 Gb, inbred at 13x, in 8G | 9621 | 47.6, 52.5, 59.7 | 112.4, 109.3, 126.9 | 0.47 | 1,121, from 2,779 |

**The last job had taken 43 s at `e167fa1d`, so I suspected a regression.** Those two then ran in turn, after a warm-up, and in both orders:

| Seconds | Running first | Running second |
|---|---|---|
| `e167fa1d` | 45.4, 46.5, 51.8, 47.9 | 58.4, 60.8, 43.3 |
| `c709326c` | 43.0, 48.8, 44.5 | 60.6, 62.4, 61.4, 63.2 |

The delay follows the position, and not the version. It lies in `extend` or `publish`, and adds no CPU time. A disk that is throttled now and then would explain it, but that was not measured. The aim is 63 s, which the worst run just misses.

| NGA50 in kb, at 20 Mb of seeds 9625 and 9615 | Inbred | 0.5% heterozygous |
|---|---|---|
| `4f0f696` | 23.1, 24.1 | 12.3, 12.6 |
| Now | 26.7, 26.6 | 21.1, 21.5 |
| With 5x HiFi, where the aim is 1,000 | 2,496, 1,259 | **555, 650** |

Seed 9615 ran at `f8a0ccdf`, which has the same rules.

**Against the reference.** `plant` at 100 Mb of seed 9712 ran with overflow checks on 3, 49 and 1,000 nodes, with and without 5x HiFi, undisturbed and with a node and its disk lost in `extend`.
All twelve gave the reference's contigs, alternates, scaffolds, table and spectrum. The reference was that of `19942741`; none of its crates has changed since.

## At `50139cd7`

Each job assembles `plant` from gzip pairs on 32 AMD EPYC cores. The two versions ran in turn, and other work disturbed the first run of `4f0f696`.

| Job | Just before `50139cd7`, s | `4f0f696`, s |
|---|---|---|
| 100 Mb at 40x | 5.3, 5.6, 5.4 | 13.9, 9.6, 10.0 |
| 500 Mb at 40x | 23.3, 24.5, 23.5 | 63.1, 42.0, 40.7 |
| 2 Gb, inbred, at 13x in `--memory 8G`, on a disk | 69.9, 61.5, 71.3 | 141, 130, 123 |

The last takes 1,180 CPU seconds, against 3,230. It is an eighth of a wheat accession in 64 GB, which has not been run.

```sh
thresh simulate --profile plant --heterozygosity 0 --coverage 13 --genome-size 2000M --seed 9203 --gzip -o reads
thresh assemble --memory 8G -o out reads/*.fq.gz
```

The contigs were measured by the commands in the benchmarks, in one run each. QUAST's NGA50 in kb, misassemblies and percentage covered were 223 / 0 / 98.2 for *A. lyrata*, 52.1 / 36 / 92.2 for rice and
4.2 / 0 / 92.3 for real wheat. 5 Mb of `wheat` was covered to 96.1%, with an exact auNG of 22,087 and 0.8 cuts per Mb.

| Reads | Insert | Coverage | Inbred: N50, and genome covered | 0.5% heterozygous |
|---|---|---|---|---|
| 2x150 | 400 | 13x | 7 kb, 89% | 1 kb, 84% |
| 2x150 | 400 | 40x | 25 kb, 97% | 20 kb, 98% |
| 2x150 | 550 | 40x | 40 kb, 95% | 27 kb, 97% |
| 2x250 | 550 | 40x | 39 kb, 99% | 40 kb, 99% |
| 2x250 | 700 | 40x | 57 kb, 99% | 50 kb, 99% |

With long reads, each cell has the N50 in kb, the cuts per Mb, and the percentage covered:

| Long reads | Inbred | 0.5% heterozygous |
|---|---|---|
| None | 25 / 0.9 / 96.5 | 19 / 5.8 / 96.8 |
| 3x HiFi | 330 / 8.4 / 99.4 | 265 / 12.8 / 99.5 |
| 5x HiFi | 1,084 / 2.9 / 99.8 | 751 / 6.7 / 99.7 |
| 5x Nanopore | 1,120 / 36 / 99.4 | 1,008 / 54 / 99.4 |

## Long reads just before `50139cd7`

The long reads are simulated, with 0.2% of errors for HiFi and 3% for Nanopore, and 0.5% of chimeras. The pairs are 2x150 at 40x. Each figure is one run.

| Sample | Long reads | NGA50 of the pairs alone, kb | With long reads | Cuts a Mb | Genome covered, % | Long misjoins |
|---|---|---|---|---|---|---|
| Inbred | 3x HiFi | 24, 27 | 429, 320 | 4.6, 4.9 | 99.7, 99.6 | 0, 0 |
| | 5x HiFi | | 2,005, 1,819 | 1.2, 1.2 | 99.9, 99.8 | 0, 0 |
| | 10x HiFi | | Whole chromosomes | 0.5, 0.1 | 99.9, 99.9 | 0, 0 |
| | 5x Nanopore | | 1,509, 1,009 | 21, 26 | 99.6, 99.6 | 0, 0 |
| 0.5% heterozygous | 5x HiFi | 20, 23 | 966, 1,288 | 3.7, 4.3 | 99.8, 99.8 | 0, 0 |
| | 5x Nanopore | | 792, 1,144 | 31, 41 | 99.7, 99.6 | 0, 0 |
| The same with crowded repeats | 5x HiFi | 10 | 880 | 9.7 | 99.7 | 0 |
| *A. lyrata*, 10 Mb | 5x HiFi | 223 | 2,464 | 0.7 | 99.4 | 1 |
| | 5x Nanopore | | 2,499 | 5.7 | 99.4 | 0 |

The samples are `thresh simulate --profile plant --genome-size 20M` with seeds 701 and 702, and `--genome-size 50M --families-per-mb 0.08` with seed 703. Cuts and coverage are those of
`thresh score`. A misjoin is long if both sides have 5 kb. The long reads and NGA50 come from tools outside this repository; `thresh simulate --long-reads hifi` or `nanopore` makes similar reads.

Haplotypes that differ in structure gain less. In 2 Mb of a rice hybrid, 5x HiFi took NG50 from 117 to 319 kb, and one contig had a stretch far from its place in the reference parent.

At 60 Mb on 32 cores, 5x HiFi adds 0.27 CPU seconds for each megabase of the genome, and Nanopore 0.42. At 500 Mb on 64 nodes, HiFi adds 0.63, and takes N50 from 12 to 929 kb.

## Other assemblers at 20 Mb of `wheat`

At 20 Mb, on reads of the yardstick that cannot be made again, SPAdes did better, with k from 55 to 127. It covered 66.0% with an exact auNG of 3,172, ABySS 71.5% with 1,876, and MEGAHIT
51.8% with 690. The thresh of that time had 94.5% and 17,846.

## At `e912bd9`

[The full job](full-job.md) on 240 hosts took 74.3, 74.5 and 72.1 s, so `abc513f1` is no faster there, on other hosts. With a host destroyed at the worst moment it took 117.9 s, and on hosts that had become slower 151.9 s.
Its contigs had an N50 of 8.4 kb and covered 97% of a sample. `thresh evaluate` of those and the alternates took 69.2 s. The rest is from one machine:

    bench/run versions assemblers --seed 3107 --inputs /dev/shm/inputs

The seed had not been used before, and all figures are from one machine. Every run of `e912bd9` equals `thresh reference`. Each older version gave
the same contigs in all its runs of an input, with or without a loss; they were not compared with a reference. Each cell has wall seconds / CPU seconds / GB.
Our memory is the sum of the nodes' peaks, without a node that was killed. Files on tmpfs are counted for no tool. The first and third tables
followed one untimed run of each row.

| `plant` at 100 Mb in 16 gzip files, default options, 8 nodes | Run 1 | Run 2 | Run 3 | Median, s |
|---|---|---|---|---|
| `e912bd9` | 5.11 / 123 / 4.83 | 5.45 / 132 / 4.79 | 5.17 / 123 / 4.82 | 5.17 |
| `8f81d83` | 7.84 / 187 / 5.52 | 7.87 / 191 / 5.50 | 7.59 / 179 / 5.62 | 7.84 |
| `cfd9efd` | 11.98 / 315 / 13.4 | 12.54 / 332 / 13.3 | 11.15 / 289 / 13.3 | 11.98 |

That is 0.66 of the time of `8f81d83`, against an aim of 0.85, and 0.43 of that of `cfd9efd`, which counted the reads three times and used no pairs.

In the next table a node that is not the leader gets SIGKILL and loses its folder. Each ratio is against the undisturbed run of the same turn.

| The same on 16 nodes | Run 1 | Run 2 | Run 3 | Median, s | Ratios |
|---|---|---|---|---|---|
| `e912bd9` | 5.50 / 115 / 5.54 | 5.06 / 109 / 5.78 | 5.83 / 126 / 5.56 | 5.50 | |
| lost at 90% of cleaning | 6.47 / 128 / 5.46 | 5.21 / 106 / 5.43 | 7.02 / 145 / 5.50 | 6.47 | 1.18, 1.03, 1.20 |
| lost at 50% of spelling | 6.30 / 125 / 5.39 | 5.95 / 122 / 5.43 | 6.86 / 146 / 5.20 | 6.30 | 1.15, 1.18, 1.18 |
| `8f81d83` | 7.66 / 172 / 5.84 | 7.57 / 170 / 5.87 | 8.48 / 199 / 5.88 | 7.66 | |
| lost at 90% of cleaning | 10.04 / 209 / 5.74 | 9.60 / 202 / 5.81 | 10.44 / 227 / 5.75 | 10.04 | 1.31, 1.27, 1.23 |
| lost at 50% of spelling | 11.28 / 256 / 6.05 | 10.31 / 227 / 6.08 | 11.31 / 253 / 6.01 | 11.28 | 1.47, 1.36, 1.33 |
| `cfd9efd` | 11.18 / 289 / 13.4 | 12.25 / 321 / 13.8 | 11.78 / 302 / 13.5 | 11.78 | |
| lost as its first count ends | 10.78 / 261 / 14.3 | 13.26 / 332 / 14.3 | 12.86 / 319 / 14.0 | 12.86 | 0.96, 1.08, 1.09 |
| lost at 50% of publishing | 11.63 / 285 / 12.7 | 13.38 / 336 / 12.5 | 13.92 / 347 / 12.8 | 13.38 | 1.04, 1.09, 1.18 |

- **The 1.03 is not of the worst moment.** That kill came just after cleaning had ended. The other two runs give 1.18 and 1.20, so the aim of 1.2 has nothing to spare.
- **The machine drifted.** Undisturbed runs of one version differ by up to 15%, which is how a loss can seem to gain time.
- **Nobody has searched for the worst moment of `cfd9efd`,** so its ratios may flatter it. Taken as they are, a loss adds a smaller share to its time than to ours.

| `wheat` at 100 Mb, plain, `--unitigs -k 31 --min-count 2`, 8 nodes | Run 1 | Run 2 | Run 3 | Median, s |
|---|---|---|---|---|
| `e912bd9` | 2.26 / 56 / 5.41 | 2.15 / 54 / 5.40 | 2.21 / 54 / 5.37 | 2.21 |
| `8f81d83` | 2.25 / 55 / 4.99 | 2.19 / 55 / 5.00 | 2.23 / 55 / 5.05 | 2.23 |
| `cfd9efd` | 2.59 / 67 / 5.86 | 2.49 / 64 / 5.92 | 2.52 / 64 / 5.91 | 2.52 |
| Cuttlefish 3.1 | 16.53 / 224 / 1.79 | 16.67 / 230 / 1.80 | 16.46 / 227 / 1.79 | 16.53 |

**Unitigs are no faster than at `8f81d83`, and take 8% more memory.** They take 12% less time than at `cfd9efd`. Cuttlefish takes 7.5 times as long and
4.2 times the CPU time, in a third of the memory.

| `plant`, 10 Mb, one run each | Seconds | CPU s | GB | Genome covered, % | Exact auNG | Cuts per Mb | Duplication |
|---|---|---|---|---|---|---|---|
| `e912bd9` | 1.27 | 16.7 | 1.80 | 96.7 | 14,294 | 4.5 | 1.06 |
| `8f81d83` | 1.42 | 20.2 | 1.44 | 95.0 | 5,593 | 14.9 | 1.11 |
| `cfd9efd` | 1.85 | 32.9 | 4.13 | 94.3 | 424 | 11.1 | 1.85 |
| Minia 3.2.6, k=95 | 32.3 | 423 | 1.95 | 61.7 | 750 | 49.6 | 1.23 |
| ABySS 2.3.5, k=96 | 85.3 | 2,064 | 1.77 | 80.8 | 1,630 | 331 | 1.19 |
| MEGAHIT 1.2.9 | 277 | 7,762 | 0.44 | 89.2 | 1,699 | 1,230 | 1.63 |
| SPAdes 3.15.5, `--isolate` | 408 | 5,005 | 6.31 | 60.6 | 830 | 184 | 1.12 |

- thresh read two gzip files. The others were given plain text that fastp had trimmed, and fastp's 3 s are not counted. All had 32 threads, and all but Minia and `cfd9efd` use the pairs.
- The memory of another tool is that of its largest process. At this size thresh takes a quarter more than `8f81d83`, and four times MEGAHIT's.
- The others were not tuned, and thresh was developed on other seeds of this very profile.
  [Real genomes](../docs/benchmarks.md#the-contigs) are the fairer test of quality, and the lead is smaller there.
- A rehearsal at 2 Mb, with seed 7 and a slightly earlier commit, gave exact auNGs of 16,578, 5,991 and 452 for the three versions, and 685, 1,512 and 638
  for Minia, ABySS and SPAdes. MEGAHIT was stopped there after about half a minute.

## `d6e08db` against `8f81d83`

`d6e08db` and `8f81d83` ran in turn on one quiet machine of 32 AMD EPYC cores, as 8 nodes, from plain text on tmpfs, with a fresh seed. Each
figure is the median of three runs, with the worst in brackets. `plant` is the profile of `thresh simulate`. Each version gave the same contigs
in all its runs of an input, those of the second table included, and both gave the same unitigs.

| Job | `8f81d83`, s | `d6e08db`, s | Ratio | CPU s, old and new | Our aim |
|---|---|---|---|---|---|
| `plant`, 100 Mb | 6.62 (6.69) | 4.31 (4.33) | 0.65 | 167, 103 | 0.85 |
| `plant`, 500 Mb | 29.9 (31.9) | 18.3 (18.5) | 0.61 | 837, 507 | 0.85 |
| `wheat`, 100 Mb | 4.74 (4.76) | 3.41 (3.41) | 0.72 | 113, 83 | 1 |
| `deep`, 100 Mb | 4.87 (4.87) | 3.63 (3.70) | 0.75 | 118, 90 | 1 |
| `wheat`, 100 Mb, `--unitigs -k 31` | 1.99 (2.06) | 2.02 (2.05) | 1.02 | 49, 52 | 1; within the noise, but with more CPU time |

On 32 nodes, `plant` at 100 Mb sends 1.43 bytes for each base of the reads instead of 2.42. The aim was 1.6.

| Three runs each, in turn with the ordinary job | Median s, ordinary and this | Times as long, run by run | Our aim |
|---|---|---|---|
| `plant` at 500 Mb, with one of 16 nodes killed late in cleaning, which was [the worst of four moments](default-recovery.md#at-500-mb) | 18.9, 22.7 | 1.18, 1.21, 1.17 | 1.2, with nothing to spare |
| `plant` at 500 Mb on 1,000 nodes against 8; the largest takes 89 MiB | 17.7, 44.8 | 2.39, 2.56, 2.50 | 3 |
| The same at 100 Mb; the largest takes 85 MiB | 4.18, 18.6 | 4.23, 4.44, 4.53 | 3, **missed** at this size |
| `wheat` at 500 Mb in `--memory 4G` on a disk, where it [spills 19 GB](pool.md#at-500-mb) | 14.1, 33.2 | 2.34, 2.56, 2.19 | 2, **missed** |

| On hosts of 4 cores, from gzip pairs, with `--parts` | `8f81d83`, s | `d6e08db`, s | Our aim |
|---|---|---|---|
| 2.56 Gb on 64 hosts; the two slower old runs had needless evictions | 45.4, 69.1, 85.0 | 25.0, 26.4, 27.3, 29.3, 27.3, 29.5 | 29.5 |
| The same with a host frozen for good at the end of cleaning, which is the worst moment | | 41.4, 40.2 | 34.1, **missed** |
| The same with one file, on hosts that share no filesystem | | 34.2 | |
| 320 Mb on 8 hosts, the median of eight groups | 37.5 | 19.2 | |

[The journal](sixteen-gigabases.md) accounts for those times. It also has the contigs of that version on
[heterozygous samples](alleles.md) and on [real reads](real-reads.md), and its [scaffolds](scaffolds.md).

| To repeat | Command |
|---|---|
| This checkout against earlier versions, and unitigs against Cuttlefish | `bench/run versions` |
| Cost and quality beside Minia, MEGAHIT, ABySS and SPAdes | `bench/run assemblers` |
| A lost node | `bench/run default_loss`, with `--reads` for other reads than `wheat` |
| Little memory | `bench/run spill --megabases 500 --scratch DISK` |
| 1,000 nodes | `thresh assemble --nodes 1000 --threads 1000` on the reads of `thresh simulate --profile plant --genome-size 500M` |
| Separate hosts | `bench/run hosts` describes the steps. Give `make` the options `--profile plant --gzip`, and `run` the option `--parts` |

## At `a8e951e`

`wheat` 100 Mb, seed 65, with the commands given below for `0e9579a`. Every run of ours, the default assembly included,
equals `thresh reference`. CPU time and memory are medians. This machine was slower than the others, for all three programs.

| | Warm-up, s | Runs, s | Median, s | CPU s | GB |
|---|---|---|---|---|---|
| `cfd9efd` | 3.29, 3.31 | 3.23, 3.27, 3.32, 3.24, 3.33, 3.25 | 3.26 | 84.2 | 5.9 |
| `a8e951e` | 2.98, 2.80 | 3.00, 2.82, 2.92, 2.92, 2.91, 2.84 | 2.92 | 71.9 | 5.1 |
| Cuttlefish 3.1 | 20.7 | 22.5, 22.6, 21.6 | 22.5 | 297 | 1.8 |
| 16 nodes | 2.88 | 2.79, 2.96, 2.79 | 2.79 | 70.7 | 5.3 |
| 16 nodes, one killed late in the scatter | 3.38 | 3.45, 3.47, 3.31 | 3.45 | 84.6 | 5.2 |
| 16 nodes, one killed late in counting | 3.37 | 3.46, 3.36, 3.16 | 3.36 | 84.6 | 4.9 |
| 16 gzip files | 3.12 | 3.14, 3.10, 2.96 | 3.10 | 73.4 | 5.2 |
| 2 gzip files | 5.91 | 5.90, 5.91, 5.62 | 5.90 | 81.3 | 5.1 |
| Default assembly | 9.78 | 10.01, 9.78, 9.37 | 9.78 | 235 | 5.1 |

That is 11% less time than `cfd9efd`, and 7.7 times Cuttlefish's speed on 0.24 of its CPU time. Losing a node costs 1.24
times (bar 1.5), two gzip files 1.90 times sixteen (bar 2), and the default 3.4 times unitigs (bar 6).

`wheat` 500 Mb, seed 1, on 16 nodes and another machine, with the losses of `bench/timing/losses.py`. All equal the reference.

| | Runs, s | Median over the undisturbed | Bar |
|---|---|---|---|
| Undisturbed; the first met memory never used before | 16.6, 10.7, 10.3, 10.5, 10.3, 10.9 | | |
| A node and its disk lost at 90% of counting | 13.9, 12.2, 12.1 | 1.15 | 1.5 |
| The leader and its disk, halfway through publishing | 12.9, 12.1, 13.0 | 1.22 | 1.5 |
| A node stopped at 90% of counting | 14.5, 14.4, 14.1 | 1.36 | 1.5, and 5 s |

These contigs are from `wheat` 20 Mb, seed 63, one run of each tool.

| Assembler | Genome fraction, % | Exact auNG | Cuts (wrong bases or misjoins) per Mb |
|---|---|---|---|
| thresh | 86.4 | 1,444 | 6.1 |
| thresh at `cfd9efd`, [the first working version](baseline.md) | 86.1 | 1,147 | 19.9 |
| thresh `-k 95` | 68.3 | 566 | 0.1 |
| ABySS, k=95 | 68.0 | 549 | 0.4 |
| MEGAHIT, k=95 | 66.3 | 573 | 10.1 |

On `sorted` at 100 Mb, the busiest of 1,000 real
nodes had 1.22 times the mean of both bytes and work, and of 64 nodes 1.03.

## At `fb04019`

Three small commits earlier, with seed 61, on a faster machine.

| | Warm-up, s | Runs, s | Median, s | CPU s | GB |
|---|---|---|---|---|---|
| `cfd9efd` | 2.22, 2.30 | 2.39, 2.34, 2.36, 2.28, 2.29, 2.41 | 2.35 | 59.9 | 5.8 |
| `fb04019` | 2.06, 1.99 | 2.05, 2.00, 2.06, 2.07, 2.05, 2.00 | 2.05 | 50.1 | 5.1 |
| Cuttlefish 3.1 | 15.6 | 15.2, 15.6, 15.4 | 15.4 | 212 | 1.8 |
| 16 nodes | 2.10 | 2.05, 2.07, 2.05 | 2.05 | 51.0 | 5.2 |
| 16 nodes, one killed late in the scatter | 2.41 | 2.37, 2.52, 2.46 | 2.46 | 61.2 | 5.1 |
| 16 nodes, one killed late in counting | 2.45 | 2.41, 2.47, 2.42 | 2.42 | 61.3 | 4.9 |
| 16 gzip files | 2.25 | 2.30, 2.24, 2.31 | 2.30 | 54.2 | 5.1 |
| 2 gzip files | 4.25 | 4.20, 4.20, 4.12 | 4.20 | 57.4 | 5.1 |
| Default assembly | 6.59 | 6.54, 6.53, 6.40 | 6.53 | 159 | 5.1 |

By `bench/scale/scale.py`, with state on ext4; 500 Mb is seed 1, and 100 Mb seed 62. All equal the reference.

| | Measured | Bar |
|---|---|---|
| 500 Mb on 8 nodes and on 1,000, s | 11.5, 10.8, 10.8; 23.7, 24.4, 24.1: 2.2 times | 3 |
| Largest of the 1,000, MiB | 71.8, 71.6, 72.1 | 96 |
| Their send buffer, insert message, and bytes a k-mer over both hops | 7.75 MiB, 58 KiB, 2.34 | 16, 16, 1.4 a hop |
| Ten of them killed 3 s apart; the launcher restarted eight | 48.5 s, 77.8 MiB | |
| 100 Mb on 1, 8, 64, 256 and 1,000 nodes, s | 2.55, 2.43, 3.06, 4.59, 9.76 | |
| Busiest of 64 owners, bytes / work, on the worst of five inputs | 1.06 / 1.04 | 1.25 |
| Of 1,000, on `skew`, `hot`, `motif` and `lopsided` | 1.28 / 1.23, 1.42 / 1.32, 1.18 / 1.24, 1.13 / 1.21 | 2 |
| The same on `sorted` | **2.90** / 1.36, [since mended](sparser-minimizers.md#sorted-reads) | 2 |
| `skew` against `wheat`, time | 0.98 on 8 nodes, 1.03 on 1,000 | 1.15 |
| `noisy` against `wheat`, memory | 1.03 to 1.04 | 1.3 |
| Bytes of memory an input base | 1.26 to 1.29 | 2 |
| A quarter of the memory that nodes would like: time, and MiB. The page cache probably held the spill | 1.05 times; 114 of 176 | 2 |

## At `7577be5`

`wheat` 100 Mb, seed 53, with the commands given below for `0e9579a`. Every run of ours, the default assembly included,
equals `thresh reference`. CPU time and memory are medians.

| | Warm-up, s | Runs, s | Median, s | CPU s | GB |
|---|---|---|---|---|---|
| `cfd9efd` | 2.51, 2.44 | 2.41, 2.46, 2.50, 2.48, 2.35, 2.37 | 2.44 | 62.2 | 5.8 |
| `7577be5` | 2.29, 2.17 | 2.28, 2.21, 2.32, 2.28, 2.26, 2.26 | 2.27 | 54.9 | 5.7 |
| Cuttlefish 3.1 | 16.6 | 16.8, 16.9, 16.0 | 16.8 | 232 | 1.8 |
| 16 nodes | 2.25 | 2.34, 2.31, 2.29 | 2.31 | 56.9 | 6.0 |
| 16 nodes, one killed late in the scatter | 2.66 | 2.71, 2.69, 2.63 | 2.69 | 64.4 | 6.0 |
| 16 nodes, one killed late in counting | 2.66 | 2.73, 2.67, 2.64 | 2.67 | 66.6 | 5.6 |
| 16 gzip files | 2.46 | 2.49, 2.47, 2.46 | 2.47 | 56.9 | 5.9 |
| 2 gzip files | 4.43 | 4.53, 4.37, 4.49 | 4.49 | 62.9 | 5.8 |
| Default assembly | 7.59 | 7.71, 7.63, 7.74 | 7.71 | 188 | 7.0 |

That is 7% less time than `cfd9efd` and 12% less CPU, nearly all of it in the scatter (0.75 s against 0.87) and counting
(0.58 against 0.63). The greater gain is on [separate hosts](fresh-memory.md).

`wheat` 500 Mb, seed 1, by `bench/scale/scale.py curve`, with state on ext4. The first run met memory that the machine had
never used, and the 8 nodes condensed their piles.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 8 nodes, s | 14.9 | 11.0 | 10.8 |
| 1,000 nodes, s | 30.9 | 25.3 | 23.6 |
| Largest of the 1,000, MiB | 79.4 | 92.4 | 89.2 |

| | Measured | Bar |
|---|---|---|
| Faster than Cuttlefish | 7.4 times, on 0.24 of its CPU time | 3, 0.6 |
| Losing one node of 16 | 1.16 | 1.5 |
| Two gzip files against 16 | 1.82 | 2 |
| The default against `--unitigs -k 31` | 3.4 | 6 |
| Bytes of memory an input base, for unitigs and by default | 1.44, 1.75 | 2 |
| 1,000 nodes against 8 | 2.3 | 3 |
| Busiest owner on `skew` at 100 Mb, bytes / work, at 64 and 1,000 nodes (one run each) | 1.03 / 1.04, 1.24 / 1.28 | 1.25, 2 |
| The same on `motif` | 1.02 / 1.02, 1.20 / 1.28 | 1.25, 2 |
| Bytes a k-mer and hop at 1,000 nodes, on `wheat` and `motif` | 1.23, 1.33 | 1.4 |

On a machine that was busy with other work, one run of 1,000 nodes had no leader for over 30 s, and still finished. I
suspect the council's syncs waiting behind the batches', but it did not recur.

## At `0e9579a`

### `wheat` 100 Mb, seed 23

Scratch is on tmpfs. Each cell has wall seconds / CPU seconds / GB. Our memory is the sum of the nodes' peaks; files on
tmpfs are counted for neither tool. The medians leave out the warm-up.

| | Warm-up | Run 1 | Run 2 | Run 3 | Median, s |
|---|---|---|---|---|---|
| `cfd9efd` | 3.36 / 80.9 / 5.91 | 3.10 / 76.8 / 5.85 | 2.99 / 74.9 / 5.85 | 3.11 / 78.5 / 5.89 | 3.10 |
| `0e9579a` | 3.41 / 82.6 / 5.94 | 2.83 / 71.0 / 5.89 | 3.11 / 77.8 / 5.87 | 3.06 / 74.9 / 5.83 | 3.06 |
| Cuttlefish 3.1.0 | 19.7 / 265 / 1.79 | 19.4 / 258 / 1.79 | 20.8 / 269 / 1.79 | 18.6 / 248 / 1.79 | 19.4 |
| 16 nodes | 2.81 / 68.3 / 6.11 | 2.63 / 64.6 / 6.15 | 3.70 / 84.7 / 6.11 | 3.02 / 73.5 / 6.14 | 3.02 |
| 16 nodes, one killed | 3.20 / 79.1 / 5.74 | 3.17 / 78.8 / 5.76 | 3.84 / 96.2 / 5.76 | 3.50 / 88.8 / 5.77 | 3.50 |
| No `--min-count` | 2.79 / 68.1 / 5.91 | 2.45 / 62.3 / 5.83 | 2.78 / 70.3 / 5.84 | 2.94 / 72.9 / 5.85 | 2.78 |
| Default assembly | 10.7 / 267 / 9.94 | 9.75 / 241 / 10.92 | 11.4 / 278 / 10.96 | 11.0 / 270 / 11.26 | 11.0 |

All runs in the four rows of ours with `--min-count 2` equal the reference: the SHA-256 of `contigs.fa` and
`spectrum.tsv` together begins `938b0250c2842df0`. The last two rows were not compared with it. Each gave the same bytes
in all four runs (`2bb1e9139385f0a0` and `6e718358fbb19288`).

The killed node is not the leader. It gets SIGKILL and loses its folder after 80% of the time that counting took in the
undisturbed run just before, and each report shows the loss during counting. Its memory is missing from the sum.

    reads wheat 100 23 in
    thresh reference --unitigs -k 31 --min-count 2 -o ref in/*.fq
    thresh assemble --unitigs -k 31 --min-count 2 --nodes 8 --threads 4 -o out in/*.fq
    cuttlefish build --read -k 31 -c 2 -t 32 -l reads.list -w . -o out
    thresh assemble --unitigs -k 31 --min-count 2 --nodes 16 --threads 2 --log debug -o out in/*.fq
    thresh assemble --unitigs -k 31 --nodes 8 --threads 4 -o out in/*.fq
    thresh assemble --nodes 8 --threads 4 -o out in/*.fq

They were run and timed by `bench/timing/tools.py`, and the kill is `Loss("count", 0.8)` of `bench/timing/losses.py`.

### A thousand nodes: `wheat` 500 Mb, seed 1

State is on ext4. All three runs equal the reference's digest, `3eeef0f0fcc736ccf7f1abf78a5c45da`, which was made earlier.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Largest peak of any process, MiB | 93.9 | 81.8 | 89.7 |
| Wall, s | 36.1 | 25.8 | 26.6 |
| User / system CPU, s | 423 / 618 | 412 / 300 | 425 / 312 |
| Largest send buffer, MiB | 7.75 | 7.74 | 7.75 |

    reads wheat 500 1 I/wheat500
    bench/scale/scale.py --inputs I --scratch S --megabases 500 --nodes 1000 curve

### Against MEGAHIT: `wheat` 5 Mb, seed 23

Wall / CPU seconds, with output on tmpfs and no warm-up. All six runs of ours equal `thresh reference`.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `megahit -t 32 -1 ... -2 ...`, version 1.2.9 | 52.0 / 1,296 | 50.0 / 1,279 | not run |
| `thresh assemble --nodes 8 --threads 4` | 1.19 / 13.3 | 1.11 / 13.6 | 1.07 / 12.9 |
| `thresh assemble` | 1.13 / 13.5 | 1.08 / 13.5 | 1.11 / 12.5 |

### Against the bars

| | Measured | Bar |
|---|---|---|
| Faster than Cuttlefish | 6.3 times, on 0.29 of its CPU time | 3 |
| Memory of `--unitigs`, bytes an input base | 1.47 | 2 |
| Memory of the default assembly, bytes an input base | **2.74** | 2, if it is held to the same |
| Losing one node of 16 | 1.16; run by run 1.21, 1.04, 1.16 | 1.5 |
| The default against `--unitigs -k 31` | 4.0; run by run 4.0, 4.1, 3.7 | 6 |
| The default against MEGAHIT's | 1/46; our slowest against its fastest 1/42 | 1/20 |
| Largest node of 1,000, MiB | 93.9 at worst | 96 |

- **No gain on `cfd9efd` shows.** The median is 1% lower, and inside the baseline's range. The 5% in `speed.md` was not
  reproduced.
- **These times are longer than those in `speed.md`**, 3.06 s against 2.14, but so are the baseline's (3.10 against 2.42)
  and Cuttlefish's (19.4 against 15.4). The machine and the seed both differ. The lead over Cuttlefish is 6.3 here and was 7.2.
- **The peak at 1,000 nodes has little room.** It was 90.0, 97.4 and 97.7 MiB before ties went to the last rank
  (`thousand-nodes.md`). The runs now span 12 MiB and the worst is 2 MiB under the bar, so another may well pass it.
