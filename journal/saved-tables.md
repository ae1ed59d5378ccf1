# Saved tables and the matrix of a panel

Wheat panels run their association studies on k-mer tables. thresh built such a table faster than KMC, and threw it away. Issue 54 asks for `count`, `matrix` and `dump`, with two bars:
a third of KMC's CPU time, and 25 ns for each k-mer that is merged. **Both are met on one of two machines, and were missed on the other.** The last round of work was not timed on that one.

`bench/run count matrix` repeats the measurements. The *quiet* machine has 32 threads with AVX2, and all were used. The *busy* one has AVX-512 and had a load of 70 to 250, so only its CPU times mean anything, and those vary by a third.

## A matrix needs no record of its own

An evaluation saves its assembly in a checkpoint, and keeps the stamps of its files. A thousand wheat tables are 56 TB, and cannot be saved again.

| Option | Verdict |
|---|---|
| Stamps of the tables, as for assemblies | A copied or touched table would fail `check`. Rot would go unseen, since KMC's format has no checksum |
| The CRC-32 in the table's receipt | A receipt counts only if it is this user's, and panels are shared. CRCs of ranges must also be joined in order, 250,000 for each table |
| **A sum of the records' hashes, in `run.json`** | Any node adds up any ranges. The checksums are part of the job's task, so the greeting, the result's id and `check` needed no new rule |

The price is that `run.json` must stay with a table, and that KMC's own databases are not read. Of 600 seeded damages and 60 more in merges, each is refused by name.
Merged rows wait in the pool until their offsets are known. Merging twice, first only to count, would need no disk, but the inputs are about ten times the output. It was not built.
A fault repeats the whole merge. Batches of 64 keep that loss small.

## Counting

CPU seconds for gzipped `wheat` reads at 12x, k=31, in three runs on the quiet machine. KMC 3.2.1 had the same threads, and found the same counts.

| Input | First version | With lists | KMC | Share of KMC's | `--unitigs` |
|---|---|---|---|---|---|
| 10 Mb, 3 threads | | 2.26–2.28 | 9.5–9.9 | 23–24% | |
| 10 Mb | 3.7–3.8 | 3.4–3.6 | 10.4–10.7 | 33–35% | 3.2–3.5 |
| `skew`, 50 Mb | 14.7–15.5 | 13.4–13.7 | 38.8–39.2 | 34–35% | 11.9–12.6 |
| 500 Mb | 154–195 | 127–138 | 331–349 | 39–40% | 118–126 |
| The same in `--memory 2G` | | 152–162 | | 43–47% | |

At 500 Mb it takes 5.3 to 5.5 s, and KMC 17.6 to 18.6. The sort is 35 CPU seconds of that, so even a free one would leave 29%. The rest is the reading and counting that every assembly does.
With the last change, one run at 500 Mb on 16 threads of the busy machine took 92 s against KMC's 297, or 31%.

| Change | Gain |
|---|---|
| The first version kept the shards that answer lookups, 25 bytes for each k-mer, and read them once for a sample and once to send them. A list of 9 bytes, with its own sample, replaces them | The sort at 500 Mb: 50 to 35 s. Memory: 11.2 to 7.5 GB. Spills at 100 Mb in 400 MB: 2.2 to 1.5 GB |
| Larger buckets when they spill | 96 million 63-mers in 130 MB: the sort takes 10.7 s for 14.2 |
| Several passes if the k-mers are over 16 times the pool | The same in 72 MiB had taken 84 MB, by the list of its writes of 4 KB. It takes 66, and the sort 31 s for 18 |
| Dealing a bucket out to groups before an insertion sort | The sort at 100 Mb: 3.1 to 2.6 s, in one run each |

The bounds of the buckets come from a sample. The formula for uniform canonical k-mers would fail for satellites and for genomes rich in AT. Two savings were left: a k-mer travels in 16 bytes where 8 would mostly do, and
the lists stay during the sort so that a fault costs only its shards.

## Merging

A heap costs a logarithm of the samples for each k-mer, and needs a buffer and a file for each input. A hash table needs a sort of the rows. Instead a task reads one range of each input in turn, and merges pairs of lists
as in a tournament. For related samples that is about 1.2 steps for each k-mer.

The roofline is in instructions: about 25 to decode, hash and filter a record, 15 to merge it, and a copy of 8 bytes from the page cache. That is about 5 ns on a core of its own, and 10 on a shared one. The first version had about 100.

CPU nanoseconds of the whole command for each input k-mer, in `--memory 2G`. The tables are in memory, and have 2 to 8 million k-mers each.

| Samples | Quiet: first version | Quiet: two halves | Busy, 4 threads: inlined | Busy: one loop |
|---|---|---|---|---|
| 1,000, as links to 64 tables | 28–31 | 30–31 | 15 | 10–13 |
| 64 | 26–28 | 31–32 | 13–20 | 12 |
| 16 at k=51 | 53–59 | 55–65 | 28–32 | 21 |
| 8 | 58–67 | 63–70 | 29 | 17–61 |
| 8 that share few k-mers | 79–105 | 83–87 | 34–43 | 34–47 |

The 1,000 took 5.5 s and 1.3 GB with 256 open files. Small panels miss the bar: starting eight nodes and merging two tables takes 1.2 CPU seconds, and a row costs about 20 ns to publish.

**A wrong guess:** each step of a merge waits for a load, so two halves of the keys were merged side by side. That gained 8% on the busy machine and lost 15% at 64 samples on the quiet one, probably since its threads share cores. It was removed.
So was the rule of no branches, since equal keys are the usual case. One loop now decodes, hashes, checks the order and filters, where there were five.

## The threshold

A sample's threshold is that of `--unitigs`: the valley of its spectrum, or a third of its depth. These are the percentages of a 3 Mb genome's k-mers that are lost, and of false ones that are let in.

| Reads | Threshold | At 2 | At the threshold | At one more |
|---|---|---|---|---|
| `diploid` 12x | 3 | 0.05, 2.1 | 0.19, 0.35 | 0.66, 0.13 |
| `diploid` 30x | 7 | 0.00, 9.3 | 0.00, 0.21 | 0.01, 0.16 |
| `wheat` 12x | 3 | 0.12, 5.3 | 0.53, 0.99 | 1.7, 0.24 |
| `wheat` 20x | 5 | 0.00, 12 | 0.10, 0.35 | 0.29, 0.18 |
| `wheat` 30x | 8 | 0.00, 21 | 0.02, 0.18 | 0.06, 0.13 |

For wheat at 12x, no threshold both loses under 0.2% and lets in under 1%. The errors of repeats recur.

An independent check found that an assembly, counted with `--min-count 1`, got a threshold of 2 or 3, and so lost every unique k-mer in a matrix. Its spectrum alone cannot tell, since a polyploid has a peak too.
So the threshold is 1 if the table keeps singletons, some sequence has over 512 bases, and the input is not mostly in a peak deeper than 8. A few HiFi reads fall under that too.

## The sheet, and `dump`

A sheet was saved in 90 ways. None was misread, but columns in another order, titles and `sep=` lines were refused. A header now says where the columns are, and 72 give the clean result. The other 18 are refused with their cause.

`dump` prints 224 million k-mers in 0.7 s. It looks up a gene in 0.02 s, and the k-mers of 10 Mb in 0.7 s.

## Not established

No real reads, separate hosts, file server or table beyond 2³² records were tried. Of the programs that read these files, only `kmc_tools` was run on them.
