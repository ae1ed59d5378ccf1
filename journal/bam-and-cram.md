# BAM and CRAM

**The problem.** Sequencing centres and wheat panels keep reads as BAM and CRAM, often sorted by position. A pipe through
`samtools collate` serves one node, and cannot be used under `srun`. Mates must meet although they may be anywhere in the file, within
`--memory`, and the batches must be the same whoever makes them, since saved batches are compared with their file.

## Bringing mates together

| Option | Why, or why not |
|---|---|
| One reader with a table of waiting reads | One node would decode and save everything. What is evicted from the table would depend on the memory |
| Send every read to the owner of its name | Exact and simple, but all reads travel and wait on disk, though nearly all have their mate within a few hundred bases |
| **Pair within each span of the file, and send only the leftovers** | Any thread can make a span's batch alone |

Only the last was built; [`alignments/mod.rs`](../crates/reads/src/alignments/mod.rs) defines it. The number of groups follows from the
size of the leftovers, so a file in which all mates are far apart only takes longer. Leftovers are not saved, so a fault costs decoding the file again.

## Measurements

`plant` at 10 Mb and 30x, mapped with minimap2 and written by samtools 1.16. Three nodes of two threads, the optimised debug build, one run
each on a busy machine, so the CPU seconds are the better guide. All five give the same contigs.

| Input | MB | CPU seconds of the whole job | Wall seconds |
|---|---|---|---|
| Two gzip files | 165 | 21.4 | 7.7 |
| BAM, sorted | 102 | 22.0 | 8.5 |
| BAM, shuffled | | 25.7 | 8.9 |
| CRAM 3.0, sorted | 35 | 28.6 | 9.5 |
| CRAM 3.1, sorted | 34 | 34.8 | 10.7 |

At the least `--memory` that each accepts, on two nodes of one or three threads, no node's peak passed its share. With five sequences of 60 Mb,
a sorted CRAM file peaked at 143 MiB of 271, and one sorted by name at 371 of 468. Nothing larger was run, and nothing on several hosts.

## The library

htslib's crate was not tried, since the wheel should build with a C compiler alone, and noodles is plain Rust. Its decoder of CRAM has its price:

- It wants whole reference sequences and copies each once, so a sorted file needs twice the longest in memory. A decoder that took a window would need a few megabytes.
- It asks for the reference of a slice that spans several sequences even if the file has all its bases, and the flag that says so is private. We read
  it from the `Debug` text, and give blank sequences. A test with `no_ref` guards that.
- It panics at reads that reach beyond their sequence, so sequences are padded with spaces, which its checksum skips. Any other panic becomes a refusal.
- It checks no MD5 for a slice of several sequences. So each sequence is checked against the header when it is loaded.
- Its codec for the names of version 3.1 takes about 4 KB for each record, which limits how many threads may decode at once.
- Version 0.104 does not build with Rust 1.95. Its changelog mends a case in that codec which 0.102 refuses; we could not provoke it.
- It switches flate2 to zlib-rs, whose level 1 writes one block without a header to search for. Three tests that meant to slice gzip failed, and now use level 2.

## Wrong guesses

- We took a header that matches its CRC for proof of a container. But blocks end with their CRC too, and a short one can be parsed as a header. That
  happened within 26 MB of the first realistic file, and in no small test. The check between neighbouring spans made it a refusal rather than a misreading. A
  compression header must now follow.
- Spans first had a fixed size. Reads without errors compress so well that a batch passed the limit of a small `--memory`. The size now follows from
  an estimate of the file's bases.
- Mates were first matched by equal names alone. A file whose names keep `.1` and `.2` would then have lost all its pairs in silence. Such reads now meet among
  the leftovers, after those with equal names.

## Not done

BAM in a pipe, for `thresh submit` and as `--mate-pairs`; mates in different files; saving evenly on all nodes when only one host sees the file.
