# Trimming

## The problem

Reads that run off a short insert carry the adapter and then poly-G. Those k-mers are frequent enough to be solid, so
they reached the contigs. On the yardstick at 20 Mb, 6 contigs of `wheat` and 407 of `skew` held 20 bases of the adapter
or its poly-G. Asking users to run fastp first would make them read and write all their reads once more.

| Yardstick, 20 Mb, seed 7741, three rounds | Contigs with adapter | Cuts per Mb | Genome fraction | Exact auNG | CPU s |
|---|---|---|---|---|---|
| `wheat`, `--no-trim` | 6 | 6.0 | 86.01 | 1,528 | 27.0 |
| `wheat`, trimmed | 0 | 2.7 | 86.01 | 1,528 | 26.9 |
| `skew`, `--no-trim` | 407 | 273.3 | 72.94 | 1,205 | 33.8 |
| `skew`, trimmed | 0 | 7.1 | 72.88 | 1,206 | 26.6 |

No trimmed contig ends in 10 to 19 bases of the adapter either, and `wheat` at 100 Mb has none among 154,402 contigs.
These figures were taken before pairs were used to extend contigs.

## The rules

They are in [`rules/src/trim.rs`](../crates/rules/src/trim.rs). The one real decision is what to do with mates that overlap.
fastp takes every overlap that is shorter than the reads for a short insert. But the mates of a long insert in a tandem
repeat overlap too. We also require that both mates continue with the same bases, as they do in any kit whose adapter has
a double-stranded stem. That needs no list of adapters, and it makes the search cheap: one XOR of the two mates shows the
few positions at which an overlap has to be tried.

## Against fastp

fastp 0.23.2 ran with `-Q -L -g`, and with `--detect_adapter_for_pe` on pairs, so it trimmed only adapters and poly-G. The
simulated reads are one lane of the yardstick at 20 Mb (333,333 pairs), from a copy of its generator that writes the true
insert length into each name. A read is right if it is cut at exactly the end of its insert. "Lost" counts bases of the
genome that were trimmed, and "left" counts bases of adapter or poly-G that were not.

| Reads | Same length as fastp | Right: thresh | fastp | Lost: thresh | fastp | Left: thresh | fastp |
|---|---|---|---|---|---|---|---|
| `wheat`, pairs | 99.52% | 99.986% | 99.530% | 838 | 146,755 | 48 | 538 |
| `noisy`, pairs | 99.52% | 99.983% | 99.527% | 990 | 145,209 | 58 | 474 |
| `skew`, pairs | 96.00% | 99.945% | 96.029% | 4,046 | 1,802,359 | 296 | 7,506 |
| `wheat`, first mates alone | 99.78% | 99.874% | 99.755% | 155 | 3,640 | 1,598 | 588 |
| `skew`, first mates alone | 99.74% | 99.710% | 99.724% | 272 | 2,635 | 4,042 | 1,257 |
| Human HG002, 10,507 real pairs | 99.98% | | | | | | |
| The same, first mates alone | 99.76% | | | | | | |
| Wheat cultivar Baxter, 10,254 real pairs | 99.90% | | | | | | |
| The same, first mates alone | 99.75% | | | | | | |

On `skew` we agree with fastp on only 96% of the reads, because it is wrong on 4%. What it loses grows with the share of
satellite, which is 2% in `wheat` and 20% in `skew`.

In single reads we leave more than fastp does. We need 8 bases of an adapter, and it trims shorter matches as well, which
costs it ten to twenty times as many bases of the genome. What we leave acts like a sequencing error at the read's end.
In the real single reads, we trimmed 25 and 23 reads where fastp trimmed 0 and 5. It has to infer the adapter from the
reads, and these were too few. Nearly all of those that we looked at continued with the TruSeq adapter.

Both sets of real reads have few adapters, and both are from Illumina. Nextera and MGI adapters have been tested only on
simulated reads.

## Runs of G and repeats stay

We planted these in a random genome: runs of 12, 20, 30, 45 and 60 G, 40 C, (AT)20, (GAA)15, a telomere, six copies each of
a 118-mer and a 178-mer, and the 13 bases of TruSeq's stem. We read it at 40x with 0.2% errors and 5% short inserts, and
assembled it with `--min-contig-len 0`. Every 63-mer in and around each of them was in the contigs, from pairs and from
single reads. A run of G survives because reads from the other strand show it as C. Those give it half the usual coverage
at worst, which could matter where coverage is very low. We did not measure that.

## What it costs

Saved batches stay as given, so that `--keep-state` serves a later run with `--no-trim`. A job passes over the reads
several times, so the tails are found once and remembered: eight bytes for each read that is trimmed, and at most 1/128 of
a node's memory. Stages get a view of the batch that shares its bytes. A node that takes over a batch finds its tails again.

The first pass is one of its own, because the sample that chooses k and the check on the counts both need the exact
number of k-mers after trimming. Its totals are kept as a checkpoint.

The kernel takes 55 ns for a single read and 185 ns for a pair, with AVX2 on a busy machine. In a default job on `wheat` at
100 Mb (13.3 million pairs, 116 CPU s with system time), `perf` gives it 2.3% of the samples. The whole pass took 0.51 s on 8
threads, which is at most 3.5%.

The first version sought an overlap even in pairs that showed a known adapter. Two mates that end in poly-G agree at every
position, so each was a candidate, and a pair of `skew` took 460 ns. Now a known adapter decides alone, and the stem is
compared before the overlap. That changed none of the figures in the comparison with fastp.
