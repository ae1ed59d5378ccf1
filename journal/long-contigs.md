# Long contigs in pages

Long reads make contigs of whole chromosomes. Each was held whole and outside the pool, in about five packed copies while it was spelt, sorted and scaffolded, and as letters for the GFA.
`--long-reads` therefore added 48 MiB a thread to the least memory, which was enough for 25 Mb without `--gfa`. [The bug's entry](bugs/long-contig-exceeds-memory.md) has three attempts that only saved copies.

| Design | Judgement |
|---|---|
| A greater allowance | Nothing tells at the start how long a contig will be, and every job pays for it |
| Each part of a contig is a record of its own | Every reader of contigs would have to know of parts, and a bucket that holds them must still be sorted without being loaded |
| The record stays one, and refers to pages by the checksum of its bases | Built. Sorting, naming and placing see a short record. Only the seven places that read bases changed |

A sequence of 524,288 bases or more is in pages of that size, each a cell of the pool. Its first 4,096 bases on each strand, its checksums and its GC count stay in memory, which is all that
ordering and scaffolding ask. Pages follow their records in a step of their own, which a job without a long sequence does not take. With a lesser page, most jobs of pairs alone would take it.

A chain of pieces is laid out without its bases. Those arrive in any order, are dealt to a local bucket for each page, and are then read in turn. That is one more copy of each base.

The sample is `simulate --ploidy 1 --satellites 0 --genome-size 120M --coverage 25 --long-reads hifi --long-coverage 22`, whose longest contig has 34 Mb. It ran with `--gfa` on three nodes of one thread,
each build in the least memory that it accepts, once. The files are the same.

| | Least memory of a node, MiB | Its peak |
|---|---|---|
| Whole contigs | 119 | 211 |
| Pages | 71 | 70 |

## The allowance had hidden another excess

With `--transposons 0.3 --coverage 20 --long-coverage 25`, the sample is one contig of 120 Mb, and each node has a Gbase of long reads. All three nodes then exceeded their memory, while the hits of the reads arrived.
Each list of reads has a bucket for those, which made 2,000. My reading is that they spill in pieces of a few kilobytes, and that the list of those pieces is outside the pool. Each row is one run.

| | Least memory of a node, MiB | Its peak |
|---|---|---|
| Pages, and no allowance | 69 | 75 and 85, in two runs |
| A byte for 32 long bases, outside the pool | 95 | 99 |
| The same within the pool | 95 | 103 |
| That, and lists four times as large after a thread's first 16 (kept) | 95 | 89 |

The peaks are those of `run.json`. Sampling the resident size gave up to 6 MiB more, so the last row has no margin. Long reads in a pipe or among READS get no allowance, since they are not known at the start.

What is still held whole is a contig's list of unitigs and of stretches in lower case, and while it is laid out a few hundred bytes for each piece. The pool makes room for the latter.

## What is left

A unitig, and a contig that the pairs alone make, are whole until they are listed. Repeats keep those to a few megabases in any real genome. The random genome of 40 Mb in the bug's script is one unitig,
and takes a node to 69 of 58 MiB, in joining, cleaning and spelling. Paging there would touch every record of the graph, which is on the critical path, so I did not.
