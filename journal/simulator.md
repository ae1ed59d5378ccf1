# A simulator that never holds its genome

## The problem

In the full-size run each of 400 hosts makes its own 1.6 Gbases of reads, drawn from all of a 16 Gb genome, while the
others wait. The input must be as hard as the 100 Mb `wheat` input that acceptance is measured on (the yardstick), and
since no reference run fits that size, the simulator is also the only witness to the right answer.

## Options

| Option | Cost on one host | Verdict |
|---|---|---|
| Build the genome, then sample it | 4 GB packed, on a host of 8 GB | Not built. |
| Stream the genome once, emitting reads on the way | Ten times more genome than reads, and the reads come out sorted by position, which is one of the hostile cases and not the normal one | Not built. |
| Compute each fragment from its position | 20 MB and 5 CPU-seconds | Chosen. |

Random access needs a position to lead to its source without a table, so chromosomes are rows of equal tiles: unique
ancestral sequence, then one repeat. Substitutions are drawn per 32-base word, one binomial draw each. Pair number i is
a function of i alone, which makes shards, threads and file layouts mere ways of cutting a range.

One shard of 400 of the 16 Gb `wheat`, on 2 threads of a busy machine, written to tmpfs:

| | Wall | CPU | Size |
|---|---|---|---|
| plain, three runs | 1.8 to 2.0 s | 4.8 to 5.1 s | 3.4 GB |
| with `--probes 1000` | 4.0 s | 9.1 s | 3.4 GB |
| with `--gzip` | 12.6 s | 25.4 s | 0.85 GB |

The very first run took 6.8 s, with 6.7 CPU-seconds in the kernel. On a real host the disk will be the limit. Probes
double the time, so they are opt-in.

## Is it as hard as the yardstick, at every size?

A few transposon families own most copies. If that skew is stretched over a genome 160 times larger, the top families
run out of new variants and the same miscalls recur, so k-mers per megabase would drift. Families therefore come in
pools, one for each 100 Mb, with the skew inside a pool: 16 Gb is 160 interleaved copies of one statistical process.
Satellites, the adapter and poly-G are shared by all pools, so hot k-mers do get hotter with size.

Per megabase, at k = 31 and min-count 2:

| Input | Distinct | Solid | Unitigs | Measured by |
|---|---|---|---|---|
| yardstick `wheat`, 100 Mb | 1.692M | 0.536M | 35.9k | KMC, BCALM 2 |
| `wheat`, 100 Mb, seed 1 | 1.739M | 0.546M | 36.0k | KMC, BCALM 2 |
| `wheat`, 20 Mb, seed 1 | 1.771M | 0.554M | | KMC |
| `wheat`, 100 Mb, seed 2 | 1.740M | 0.548M | | 1 k-mer in 512, by hash |
| `wheat`, 140 Mb, seed 4 | 1.741M | 0.548M | | 1 in 512 |
| `wheat`, 1 Gb, seed 5 | 1.737M | 0.546M | | 1 in 4,096 |
| yardstick `skew`, 100 Mb | 1.437M | 0.450M | | KMC |
| `skew`, 100 Mb, seed 1 | 1.459M | 0.452M | | 1 in 512 |

The profile's parameters were set once, from the yardstick's proportions, and not tuned afterwards. Beyond 1 Gb the
figures rest on the construction and not on measurement.

## The hostile profiles

- `motif`: the first idea was poly-A, but the table salts its ranking, so poly-A is nothing special to it. Its
  minimizer length also grows with the input. A search over random 20-mers found one that holds a near-certain winner
  for every length from 9 to 16. Planted in a tenth of all words, it gives one minimizer from 6.1% (m = 9) down to 3.1%
  (m = 16) of the distinct k-mers at 100 Mb. A test asks the real table, so a new ranking cannot quietly disarm it.
- `hot`: 2,043 satellite k-mers are over two thirds of the input. At 100 Mb about 400 pass a million occurrences and
  the hottest has 96 million; by proportion all pass two million at 500 Mb.

## Checking a run that has no reference

`truth.json` holds reads, bases, k-mer occurrences and the counts of the probe k-mers, and `--sum-truth` adds shards
up, refusing a missing, doubled or foreign one. `--verify-contigs` streams the genome past a sample of contigs, at 2.8
CPU-seconds for each gigabase. Of BCALM's unitigs of the 100 Mb input, all 7,463 with 150 bases or more are in the
genome letter for letter. Of a sample of 2,000 of any length only 71% are, since miscalls that recur are solid; hence
the default `--min-len`. A cleaned assembly may rightly join variants of a repeat, so give it a lower `--min-found`.

## What went wrong

- Uneven coverage bends positions within 4 kb windows. The last window is partial, and the first version could bend
  every fragment away from the genome's end. The test of sorted reads caught it.
- Whole words were first reversed as 32-mers, a shift by zero that `Kmer` never promised. A later change there turned
  every reversed transposon into poly-A in release builds. It showed as 28% too few distinct k-mers, and the pinned
  checksum of the output failed as it should.

## What it does not model

Insertions and deletions, in the genome or the reads; nested transposons; GC bias; errors that rise along the read.
Repeats begin on multiples of 32 bases. Its gzip files have a member for each 4,096 pairs, and so are easier to
decompress in parallel than a sequencer's single stream.
