# Judging an assembly against the reads

**The problem.** Merqury gives an assembly's QV and completeness from the k-mers of short reads, on one machine, once meryl has counted
them. Our table has those counts for 16 Gb in a minute. `thresh evaluate` was to be a few stages on what exists, and to take at most 1.5 times as long as
`--unitigs`. [Another entry](checking-evaluate.md) says how its answers were checked.

## Where the assembly is kept

| Option | Why not, or why |
|---|---|
| As one more source of the job | The coordinator would refuse the state that `assemble --keep-state` has left, since its inputs differ. Batches of reads also have no names, and hold whole records |
| Nowhere: each team reads the file again | The job would end if the only host with the file were lost |
| **In a checkpoint** | Chosen. It has two copies, and neither ingest nor the coordinator had to change |

A polished assembly often has the size and both ends of the one before it, so nothing short of reading it shows that it has changed. The key of the checkpoint is
therefore drawn at random and kept only in the members' memory. Every new command reads the file again, which takes half a second at 500 Mb.
For the same reason the results of two commands must not share an id in OUT. The commands of `--peers` have no new number in common, so they do not replace an evaluation.

One node reads a file from its start, since a position in FASTA means nothing without the name before it. An assembly that was left in `--parts` is read by all hosts that have one.

## How its k-mers meet their counts

| Option | Bytes for each k-mer | |
|---|---|---|
| Each k-mer with its position, as `thresh query` sends them | 24, by estimate | Not built |
| As super-k-mers that are counted with the reads | Under 2, by estimate | Not built. Records carry no position, and merging equal ones is what makes counting fast |
| **Runs of k-mers with one owner, and one answer for each run** | 3.7, measured | Chosen. All copies of a k-mer meet in one bucket, so its copies are counted there too |

The lookups are those of `--serve`, singletons included. A bucket is read twice, a little at a time, so a satellite needs no more memory than its distinct k-mers.
The table is divided as for ten times the assembly if the reads are fewer, because thin reads would otherwise leave a whole chromosome to a few buckets.

No node may hold a chromosome, so a sequence and a stretch of errors can both span nodes. Each batch tells all nodes the totals and the last stretch of its last piece, and that is enough for every batch to write its own lines.

**Depth is divided among the copies.** A sequence's mean count mostly measures its repeats. Its count for each copy in the assemblies is the same for a
repeat as for unique sequence, unless the assembly has too many copies or too few, which is what a user wants to find.

## The time

`plant` at 500 Mb with a fresh seed, against thresh's own contigs, as 8 nodes on 32 cores. The two commands ran in turn at `3113347`.

| At k=21 | Seconds | CPU s | GB |
|---|---|---|---|
| `assemble --unitigs` | 15.9, 14.7, 14.2 | 407 | 35 |
| `evaluate` | 16.0, 16.0, 16.8 | 445 | 35 |
| KMC 3.2: both counts, their difference and intersection, and four histograms; once | 95 | 1,400 | |

That is 1.09 times as long as `--unitigs`, against an aim of 1.5. Comparing takes 3.4 s, where building and writing the unitigs takes 2. Both KMC and thresh found 3,949 unsupported k-mers.
KMC gives no places. Looking the k-mers up while their shard is being counted would spare keeping the counts, but a shard's answers would then have to survive a fault, so we left it.

## What the report can and cannot say

It estimates missing, duplicated and collapsed sequence from the k-mers whose copies disagree with their count ([the method](../crates/report/src/evaluation/discrepancies.rs)).

| Change to the true genome | Reported |
|---|---|
| *A. lyrata*, 51 Mb: none | Under 20 kb of each |
| 7.5 Mb deleted; 7.5 Mb doubled | 6.5 Mb missing; 6.4 Mb duplicated |
| One haplotype of `plant`, 100 Mb: none | **1.25 Mb duplicated**, probably from its GC bias |
| 8.3 Mb deleted; 8.3 Mb doubled | **3.1 Mb** more that is missing or collapsed; **3.0 Mb** more that is duplicated |

K-mers with five copies or more are not judged, so in a genome of repeats the amounts are about a third of the truth. The page says so, and also compares the assembly's length with the size that the reads imply.

## Why it took more than a thousand lines

It has about 1,500, without tests and comments. The stages are the few that we expected, in 530. Reading FASTA in pieces and finding a host that has the file take 150, the
definitions and formats 140, and the command line and publishing about 250. The other 440 are the report, most of them for saying in words what the spectra mean.
