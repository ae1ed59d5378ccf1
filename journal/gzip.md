# Inflating gzip

**Large files are no longer left to two nodes,** but [read in slices by the whole team](slices.md), with the method of this entry.

**The problem.** Sequencing centres deliver two large gzip files, so only two nodes have anything to read. That job may
take twice as long as one on 16 files. If those take 0.4 s to read and the rest of the job 1.5 s, a node of 4 threads
has 2.3 s for 4.2 GB of text. The serial decoder takes 3.3 s, three quarters of it inflating.

The machine was shared with other builds (load 10 to 17 on 32 cores), so runs were alternated and ranges are given.

## The serial decoder

529 MB of FASTQ from `gzip -6`, inflating alone, best of three:

| zlib-rs 0.6 | libdeflate, whole file at once | sirocco 0.4 |
|---|---|---|
| 0.67 s | 0.42 s | 0.30 s |

So sirocco, at first through flate2 and [now directly](paced-waves.md#ingest). It is young, but every member's CRC is checked. With parsing, the file takes 0.39 s; as
BGZF 0.45 s, and as zstd 0.94 s.

## One stream on several threads

One `gzip -6` file of 4.2 GB of text, inflated, parsed and packed. Every run gave the same digest.

| | Threads | Wall, s | CPU, s | Memory, MB |
|---|---|---|---|---|
| Serial | 1 | 3.3 to 3.4 | 3.3 to 3.4 | 5 |
| Inflating a thread ahead of the parser (06fce81), two earlier runs against 3.5 s | 2 | 3.7 to 4.2 | 5.1 to 5.8 | 8 |
| rapidgzip-core 0.3.2 (06fce81) | 4 and the parser | 2.8 to 2.9 | 12.9 to 13.9 | 150 |
| | 8 and the parser | 1.7 to 1.8 | 14.0 to 15.0 | 290 to 380 |
| sirocco twice on every slice (cf85218) | 4 | 2.2 to 2.9 | 7.7 to 8.9 | 62 |
| | 8 | 1.5 to 2.0 | 9.1 to 11.4 | 129 |
| **The same, but one worker inflates once** | 4 | 1.8 to 2.2 | 6.2 to 7.2 | 67 |
| | 8 | 1.5 to 1.7 | 8.5 to 9.6 | 136 |

rapidgzip inflates without a history by a decoder of its own, which writes 16-bit markers. That took half its time,
and it misses the budget on 4 threads. We get the same information from the fast stock decoder, by running it twice
after two made-up histories (`crates/reads/src/gzip/`). So the inflating is still a library's; ours is the finding of
blocks and the stitching. One worker can afford to wait for its true history, skips the second pass, and takes double
slices. From 8 threads on, the one parsing thread is the limit. BGZF goes the same way: 0.23 s on 4 threads, for the
file that takes 0.46 s on one.

This costs twice the CPU time, so it starts only when a file is given four threads.

## What did not help

- A thread ahead. We expected it to hide the parsing, a fifth of the time. It added CPU time and saved none on the
  clock, presumably because the text then has to cross from one core's cache to another's.
- Slices of 512 KiB, to fit the cache: finding blocks went from 6% to 10% of the time, and the whole was slower.
- Filling in the copied bytes one by one: 27% of the time, since names and qualities are copied from one another for
  ever. With AVX2 gathers it is 12%.

## A header by chance

On a fresh seed, the job on two files took 8.7 s instead of under 5. One of the files held bits that passed for a block's
header, so its reader had started again serially. That was one file in four of 900 MB, so a file of the usual tens of
gigabytes would hardly ever have got through. A start is now believed only if 16 KiB decode after it, and the same job takes 4.5 s.

## Limits

A stream with a megabyte that has no block with codes of its own, or a slice of more than 48 MiB of text, makes the
reader start again serially and skip what it has delivered. At worst that adds the serial time to the parallel one.
Pipes and zstd are always decompressed serially.
