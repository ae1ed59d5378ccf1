# Checking `thresh evaluate`

**The problem.** A QV is one number that nobody can check by eye, and it is worked out from pieces of chromosomes on many nodes.
[The command](evaluating.md) was therefore checked by someone who did not write it, against three things that share little with it.

| Check | What it shares with the command | What it cannot show |
|---|---|---|
| A [plain twin](../crates/reference/src/evaluation.rs), with one hash map of letters | The definitions and the parser | Anything beyond a few megabases |
| KMC 3.2.1's set operations | Nothing | Places and depths |
| Wrong bases that were put there | Nothing | Exact counts |

## Against KMC

`bench/run evaluate --seed 2907` made these rows, and with `--reads` those of *A. lyrata*. Its reads are 40x of ART's, of chromosomes 1 and 2.
The changed genomes have one base in 10,000 replaced.

| Assembly, at k=19 | Its k-mers | In no read | Solid k-mers | Of those, found | Lines of `copies.tsv` | QV |
|---|---|---|---|---|---|---|
| *A. lyrata*, contigs | 48,786,046 | 0 | 39,126,325 | 39,087,824 | 8,528 | 99 |
| *A. lyrata*, changed genome | 51,368,358 | 86,112 | 39,126,325 | 39,041,352 | 7,651 | 40.5 |
| `plant` at 100 Mb, contigs and alternates | 102,919,877 | 870 | 43,639,586 | 39,375,801 | 47,577 | 63.5 |
| `plant`, changed genome | 92,392,355 | 107,456 | 43,639,586 | 34,476,096 | 24,133 | 42.1 |

Each count equals KMC's, for each assembly and for both together, and so does every line of `copies.tsv` and `spectrum.tsv`.
KMC's three caps on counts have to be lifted for that. Its `intersect` crashed on an empty set, so the suite gives it none.

## Known errors

The true QV of both changed genomes is 40, and the aim was to be within 1.5 of that on *A. lyrata*. There `errors.bed` covers 4,731 of the 5,138 wrong bases.
**On `plant` the QV is 2.1 too high,** and only 7,566 of 10,025 are covered. A wrong base goes unseen if its k-mers are all in some read. In a
repeat they often are, from another copy or from an error in one of its many reads. That follows from Merqury's definition, which we keep.

On real reads of HG002 it found one flaw in thresh's own contig that MEGAHIT's does not have: a T in place of the G that follows 23 Ts.

## Nodes and faults

| Check | Result |
|---|---|
| `plant` at 100 Mb on 1, 8 and 1,000 nodes | The same bytes in all four tables |
| The seeded simulator, seeds 2,900,000 to 2,903,999, with 13,229 faults of which 3,022 struck while comparing | All kept every promise. 3,749 published the twin's bytes, and the rest had lost too much and failed loudly |
| Random schedules on 8 to 64 real processes, seeds 29,000 to 29,039 without partitions and 29,100 to 29,159 with them | All 100 gave the twin's bytes |
| After the changes to memory below: 1,500 more seeds of the simulator, and schedules 29,200 to 29,229 | The simulator's passed. Three schedules were refused at the start, since the harness still asked `plan` for the least memory. It now adds the assembly's share, and all 30 pass |
| Six defects that were planted in the command, such as batches that overlap by one letter too few | The named tests caught each |

## A chromosome of 1.1 Gb

It is on one line, and is random but for its first 30 Mb. It was compared with the reads of *A. lyrata* on 8 nodes of one thread, on a busy machine.
The runs gave the same bytes.

| `--memory` for each node | Greatest peak | Remarks |
|---|---|---|
| 512M | 485M | One run of three took 219 s instead of about 70: see below |
| 58M, the least that was accepted at first | **82M** | The least memory was worked out from the reads alone |
| 124M, with the assembly counted | **139M** | The pool grew to take the further memory |
| The same, with the tallies of the buckets added up at once | **136M** | We had wrongly guessed that those were most of the excess |
| The same, with some of the pool set aside, as it is now | 107M | |

A node has a bucket for every 10,000 to 20,000 k-mers of its share, and each needs a write buffer once it spills. The least memory now allows
half a byte for each letter of that share, and a quarter of a byte is set aside for what the pool does not count. Fewer and larger buckets would need larger hash tables instead. A host that does not have the
assembly cannot see its size, and so cannot refuse on its account.

Four other hostile assemblies stayed within 55M for each of three nodes: 100 Mb of one letter, four million sequences of 25 bases,
four million gaps, and two million copies of one motif in random sequence.

**What is not explained.** In the slow run, a link was silent for 4.2 s in each of four epochs, each time about 26 s into the comparison. The fifth epoch
finished with the right answer. The load average was about 80 on 32 cores, and others were writing to the same disk. Records are spilled by the
threads that serve the links, so a stalled write could do that, but we did not catch it happening again.
