# Parsing FASTQ

**The problem.** `wheat` at 100 Mb is 8.4 GB of text, and the whole job should take about 45 CPU-seconds. Reading,
parsing and packing may have 3.5 of them. Besides, any node must be able to make any batch of a plain file, and get
exactly the bytes and the verdict of a reader that started at the top.

All times are for one thread reading from tmpfs, on a Xeon with AVX-512 that other builds were using too, so
differences under 10% mean little. `cargo run --release --example pack -- THREADS FILE...` times our reader.

## The options

One file of 529 MB, best of three:

| | Seconds |
|---|---|
| `read` alone, with buffers from 32 KiB to 8 MiB | 0.072 to 0.084 |
| paraseq 0.6.3, no packing | 0.116 |
| needletail 0.7.4, no packing | 0.135 |
| helicase 1.3.0, packing, portable build | 1.04 |

helicase chooses its instructions at compile time, so a portable build rules it out. All 16 files, packed and summed:

| | Seconds |
|---|---|
| needletail, then our packer | 3.2 to 3.6 |
| paraseq, then our packer | 2.7 to 2.9 |
| ours, with a `memchr2` call per line (4b0845d) | 3.7 to 4.2 |
| ours, with the AVX2 loop of `fast_path.rs` | 2.7 to 2.9 |

Half or more of our time is the kernel's copy. Checking a batch of 4 million bases takes 48 µs, and listing its
stretches 75 µs.

## The choice

Speed does not justify a parser of our own: paraseq is as fast. We have one for what it has to guarantee.

- A batch is defined by the byte offsets at which records start, and a batch in the middle of a file finds its first
  record by the look of three lines. That no text is skipped or read twice rests on the exact grammar (`input.rs` has
  the argument), so the grammar must not change with a dependency's version.
- Both libraries hand over whole records. Ours streams through 128 KiB: three sequences of 33 Mb took 19 MB, most of
  it the packed batch. Short reads take 5 MB.
- An unfinished download has runs of zero bytes. One that starts in a header and ends in a later header leaves a
  well-formed record, with the reads in between gone. We look for zeros in the same pass as for line ends.

needletail is the twin in the tests. The AVX2 loop is there because the plain version missed the budget.

## Wrong guesses

- We expected reads that fit the cache to beat large ones clearly. From tmpfs they hardly do; they only save memory.
- We expected one fused loop to cost 15 ns a record. It cost 50: each search for a line's end waits for the last one.
  Checking the qualities by their known length took user time from about 1.5 s to 1.2 s.

## Fuzzing

The seeded mutation tests, and 90 s of libFuzzer on each of the parser (349,000 inputs) and the batch decoder
(4.4 million), found no fault.

## What is not caught

A file cut exactly between two records, or anywhere in FASTA, is a valid shorter file. So is a gzip file cut between
members, unless it is [BGZF](bugs/truncated-bgzf-is-taken-as-complete.md).
