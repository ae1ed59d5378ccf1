# HiFi beside short reads: which way to take

**The problem.** With 30x of pairs and 25x of HiFi, thresh assembled the pairs and only joined their contigs. Leaving the pairs out gave far longer contigs, and users had to know that.

## Where the two ways cross

Each sample has 4 Mb (seed 21) and 30x of pairs. A cell has the auNGA in Mb, the contigs, the percentage that is covered, and the cuts per Mb. Each is one run of `49f3ea03`.

| Sample | HiFi | Peak of the seeds | Pairs, joined by HiFi | HiFi alone |
|---|---|---|---|---|
| `cereal`, inbred | 6x | 5 | 0.42 / 73 / 96.3 / 1.5 | 0.40 / 21 / 95.4 / 177 |
| | 9x | 7 | 0.81 / 61 / 97.0 / 1.0 | 1.13 / 8 / 99.4 / 33 |
| | 12x | 10 | 0.81 / 61 / 97.0 / 1.0 | 1.32 / 5 / 100 / 15 |
| | 16x | 14 | 0.81 / 60 / 97.0 / 0.8 | 1.21 / 5 / 99.6 / 5.7 |
| `plant`, 0.5% heterozygous | 9x | 4 | 0.81 / 184 / 99.9 / 4.6 | 0.26 / 19 / 85.7 / 384 |
| | 12x | 5 | 0.68 / 200 / 99.8 / 3.9 | 0.73 / 6 / 97.6 / 169 |
| | 16x | 7 | 0.89 / 190 / 99.8 / 3.9 | 1.06 / 4 / 98.7 / 33 |
| | 24x | 11 | 0.68 / 205 / 99.7 / 4.2 | 1.09 / 3 / 99.0 / 4.3 |

The lengths cross at a peak of 5 to 7, but the bases are then wrong thirty times as often. The switch is at a peak of 10, where that is about one base in 100 kb. The peak is that of one haplotype, so one threshold serves both samples.

## How it is decided

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The depth | The peak of 100,000 sampled seeds. That cuts the long reads once more | The short reads' estimate of the genome comes after counting, and says nothing of the long reads' errors or haplotypes. The first round's own counts would cost the usual job with 5x a shuffle of all seeds |
| The same genome? | 2,000 short reads are looked for by 32-mers, and 80% must be found | Without it, deep reads of another species, of one region or of a plastid would take the sample's place |
| An option | None: `-k` and `--min-count` already ask for k-mers | |

The short reads could still polish the contigs between 6x and 16x. That would give the best of both, and has not been tried.

## Under faults

Of 300 further seeds of the simulator, all passed with HiFi alone, and all but 9138 beside pairs. That one ends in about four runs of ten with "only programs block".
One node reads its two small, plain files of mates whole, with threads of the operating system, which escape the simulation. `draw_threads` expects that only of compressed files. It is during ingest, before any choice is made. The reader now asks the scheduler for its threads, and the seed passed 12 runs of 12.

## Copies of a read

The first sample counted every read, though the assembly counts reads with the same bases once. So Nanopore reads that were given twenty times looked deep and accurate, took the short reads' place, and were then refused as noisy.
The test of very deep reads in a pipe found that. The sample now counts the copies of a read once.

## What the long reads lack

A tester found three ways in which the switch gave a wrong answer without a word: HiFi reads of a variety 0.3% to 1% apart replaced the sample, a plasmid or a chromosome of 12% that only the pairs had was in no file,
and a deep symbiont made 3x of the host pass for deep. The line of 80% had to allow for the short reads' own errors, and so could see none of that.

Now each probe is counted in the short reads too, and only those that four have are asked for. Errors of deep repeats recur as often, so a probe must also have a twentieth of the count of the next stretch of its read.
These are the lacking probes for each thousand, with 2 Mb, 40x of pairs and 13x of HiFi (20x for the varieties):

| The HiFi reads are of | In four short reads | And a twentieth of the next stretch |
|---|---|---|
| The same `cereal`, inbred or not | 0.8 | 0 |
| The same `wheat`; `skew` | 4; 13 | 1.4; 2.4 |
| The same `cereal`, with 1% of errors in the pairs; with `--dephasing 0.3` | 19; 6 | 8; 6 |
| The same `plant`, whose long reads lack the organelles | 34 | 35 |
| A variety of `haploid` 0.02% apart; of `cereal` 0.05%, 0.1% and 0.3% apart | 11; 9, 33, 80 | 11; 8, 31, 76 |

The line is at 10. For the symbiont, 85% of those probes must be in five long reads. The price is one more pass over the short reads, and that a sample whose pairs have 1% of something else gets the shorter contigs, with a line in the log that says how to get the long ones.
Assembling just the short reads that the contigs lack would give both, and would also keep a plasmid that is too small to be sampled. [Their graph now serves for that](roles-decided-once.md#what-only-the-short-reads-have).
