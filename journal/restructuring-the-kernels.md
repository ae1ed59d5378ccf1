# What the kernels still had to give

**The aim was a quarter less CPU time, and the changes here give about 3%.** All but one of the figures for one machine are missed. No kernel was rebuilt: each that was examined lacks a better algorithm, not better instructions.
The one large gain is for gzip files of one member, which the simulator does not write.

`079af5fe`, which has all other work since the release, ran in turn with `a0476b4d` on 32 quiet cores of a Zen 3. Each job had two gzip files of a fresh seed, and its state in memory.

| | `a0476b4d` | `079af5fe` | Ratio | Wanted |
|---|---|---|---|---|
| `plant`, 500 Mb at 40x: seconds | 21.4, 20.9, 20.7 | 19.4, 19.1, 18.6 | 0.91 | 0.75 |
| Its CPU seconds | 599, 582, 579 | 542, 528, 514 | 0.91 | |
| Inbred at 13x in `--memory 2G`: seconds | 13.8, 13.6, 13.4 | 13.9, 13.8, 14.0 | 1.02 | 0.7 |
| Its CPU seconds | 311, 307, 300 | 338, 338, 336 | 1.10 | |
| Bytes a base to and from scratch, at 0.3 and 0.1 GB a Gbase, once | 6.5, 14.4 earlier | 4.0, 9.1 | | 4, 7 |
| 2 Gb at 13x in 8G, on a disk of 500 MB/s, once | | 307 s, so 41 minutes for an accession | | 32 |

That build still kept batches in memory, which was worth about 1% of the first row. These are the phases of the middle runs, as seconds and CPU seconds, and the seconds on the capped disk:

| | Ingest | Sample, piles | Scatter | Count | Link, join, clean | Index, anchor, recruit | Extend | Spell, publish |
|---|---|---|---|---|---|---|---|---|
| 40x, `a0476b4d` | 4.37, 116 | 1.79, 54 | 2.16, 66 | 2.77, 82 | 2.08, 57 | 2.60, 76 | 2.56, 71 | 2.05, 51 |
| 40x | 4.11, 112 | 1.80, 51 | 1.80, 56 | 2.38, 68 | 1.80, 48 | 2.33, 68 | 2.44, 68 | 1.90, 47 |
| 13x in 2G, `a0476b4d` | 2.55, 42 | 0.17, 4 | 1.13, 32 | 1.25, 37 | 1.93, 46 | 1.97, 48 | 2.51, 59 | 1.75, 36 |
| 13x in 2G | 1.85, 38 | 0.16, 4 | 1.67, 44 | 1.16, 35 | 1.86, 44 | 2.08, 53 | 3.05, 84 | 1.56, 34 |
| The capped disk | 48 | 14 | 26 | 10 | 17 | 80 | 87 | 26 |

In 2G the scatter and the extension pay 37 CPU seconds for [moving fewer bytes](bytes-on-the-disk.md), which buys nothing where the state is in memory.
On the capped disk (`bench/capped-disk 8G 500 48G`) the eight nodes read 80 GB and wrote 52, which is 4.9 bytes a base, and 264 s at that speed.
[Later runs](an-accession-on-one-host.md) took a fifth less time for nearly the same bytes.
Scratch was 3.6 and 7.9 bytes in earlier builds. `7ac1799a` has 4.0 too, and equals this build in the least memory on another sample. At 455M the recruits have grown from 1.04 to 1.34; I did not find which change did that.

## The ten largest items beside their limits

This is `plant` at 40 Mb and 40x from gzip, with AVX2 on a busy Zen 5, at `ddce9acc`. The machine has no counter of cycles, so they are its CPU time at an assumed 4 GHz. **The limits are estimates:** the instructions that the
present algorithm needs at four a cycle, or its bytes at 10 GB/s for a core. `THRESH_WITHOUT_AVX512=1` gives the kernels that most hosts run.

| Item | Cycles a base | Limit | How the limit is counted |
|---|---|---|---|
| Fresh pages | 8.6 | 0.5 | 1.25 bytes are cleared. This virtual machine's host must find them first; the quiet one pays 0.6 |
| Entering records into the runs | 8.4 | 2.0 | 0.03 look-ups of 170 instructions, 0.1 new junctions of 15, and 0.02 records of 60 |
| Inflating | 5.4 | 3.5 | 2.1 bytes of text in about 0.35 symbols, each of which waits 10 cycles for the one before |
| `memmove` and `memset` | 4.3 | 1.2 | 1.5 bytes are sent, and each must enter and leave a ring |
| Minimizers | 3.2 | 1.3 | 26 vector instructions for 8 positions, and 0.03 runs of 60 |
| The votes of the extensions | 3.2 | | Not examined here |
| Reading the counts out, with the checksum | 2.2 | 0.8 | 0.1 junctions of 8 bytes are scanned, and 0.005 runs take 400 |
| The marks of the piles, and their fingerprints | 1.8 | 0.7 | 20 vector instructions for 16 positions, and 0.022 marks of 70 |
| Trimming | 1.6 | 0.6 | 700 instructions a pair |
| Parsing, with the names | 1.4 | 0.8 | 2.1 bytes come from memory |

These ten are 40 of 88 cycles, and the rest is in some 250 functions. **With all ten at their limits the job would lose 29%,** and 20% on the quiet machine. Most take two to four times their limit, on cores
that other programs were using too. Changes that only save instructions have seldom shown.

## What each change gains by itself

Samples are of `perf` at 1,500 a second, where that job has 55,000. No change alters a contig.

| Change | Where | Before | After |
|---|---|---|---|
| The second pass over a slice of gzip stops early | Inflating and filling in, one member from `gzip -6` in slices of 4 MB | 1,317 samples | 860 |
| The same, with names of 55 letters and binned qualities | | 3,562 | 3,581 |
| Batches stay in memory where it is ample. **Reverted** | The kernel's copies and the checksums | 930 | 560 |
| Whole reads of one length are listed in bulk | Stretches and summaries | 513 | 102 |
| The sketch's digests take four words at once, with BMI2 | Digests of reads | 360 | 249 |
| The checksum of k-mers has a hash of its own (`47f793c6`). **Reverted** | Counting 12 shards, three builds on one core, k=81 and k=59 | 4.48 s, 10.3 s | 4.21, 9.4 |
| Free pages go back in one `process_madvise` | Its share of a job of 8 threads in 400M | 2.7% | 0.9% |
| A full node unmaps its code | That job: faults, and system seconds, once each side by side | 293,000, 5.4 | 256,000, 4.9 |
| Batches are saved during the exchange of chunks, and all threads prefetch | Busy cores in ingest, at 40x and at 13x. `7ac1799a` ran on another such machine | 83%, 58% | 85%, 67% |

**Markers.** After a megabyte or so, a slice copies from only a few places of its unknown history. Each of up to 128 then gets a byte above ASCII in the first pass, and the second pass ends. The places fall more slowly than
[an earlier look](many-cores.md#what-is-left) had suggested:

| Compressed at level 6 | Places after 0.5 MB | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| Names as the SRA gives them, binned qualities | 106 | 44 | 27 | 22 | 21 | 20 |
| *S. aureus*, NextSeq | 311 | 234 | 187 | 105 | 60 | 58 |
| *Listeria*, MiSeq | 444 | 397 | 269 | 126 | 119 | 83 |
| Made-up names of a NovaSeq, binned qualities | 289 | 247 | 218 | 213 | 187 | 185 |

HG002, two libraries of *P. aeruginosa* and wheat were under 128 by 1 MB. A large job has slices of 32 MB, so the real files lose three quarters or more of their second pass, and the last row loses none.
A name that is not ASCII may be taken for a marker. The decoder has no hook at a block's header, so that cannot be seen at once. It can change only a name, and the CRC shows it. So a wrong CRC or a wrong name after any slice with markers
sends the lane to one reader, which says what is true. **That makes the refusal of such a damaged file slower.** One node's own parallel inflating has no such way out, and still takes two passes.

**Kept batches** (`dbd4fae1`) took the peak at 500 Mb from 16.3 GB to 21.3. The phases that read them gained about 8 CPU seconds of 540, half of which is probably the listing of stretches. Where fresh pages are dear, they gain nothing.

**The checksum** summed the digests of canonical k-mers, which takes both strands, a comparison and six multiplications of whole words. A sum of products of both strands' parts needs none of that. It has 32 bits, and one changed base
leaves it the same with a chance of 1 in 65,536 for each of the k k-mers that hold it. That is too weak a guard for a contig's last base, for under 1% of the job, so it was reverted.

**The code** was 36 MB of a node's resident 171, though a phase runs little of it.

## What gained nothing

| Idea | Result |
|---|---|
| Profile-guided optimization, trained on three small jobs with a sparse profile | On the quiet cores, 517, 519 and 491 user seconds for 501, 514 and 490. In 2G, 302, 304 and 308 for 306, 305 and 285. I did not check how many functions the profile matched |
| Records that a read's end has cut are not merged, and the counts of new runs are prefetched (`88f2cdff`, reverted) | Merging took half the time, and the look-ups took all of that: 4.21 s either way, and 9.4 for 9.6 |
| `MADV_POPULATE_WRITE` for the clean blocks of a full node | The faults' share fell from 3.3% to 1.2%, and the call took 1.8%. System time was 7.2 s for 7.3 |
| `memmove` and `memset` without `rep movsb` and `rep stosb`, by `GLIBC_TUNABLES` | 533 and 532 CPU seconds for 542 and 528 |
| Four nodes at 40x, and two in 2G | 19.6 s for 18.6, and 20.3 for 14.0. The scatter of the two took 5.8 s for 34 CPU seconds, which I did not look into |
| Scalar look-ups in place of the gathers that fill the history in | 0.51 ns a byte for 0.56 |
| Unmapping the code, for the sake of scratch | 8.81 bytes a base for 8.79. I had thought that the pool of one small node was cut to three quarters, but it is not |

## What is left

- **Scratch.** At 0.1 GB a Gbase the extensions and the connections never stay in memory, and are read 16 and 20 times, for 1.4 bytes a base. The recruits take 1.6. Letting the graph make way would save about 0.25, and sampling during the reading as much.
- **The early guess of k** was left alone. It was wrong on a sample at the border of two k. No guess from a part of the reads can be right there, and the choice cannot follow the guess, since contigs may not depend on timing.
- **Counting** enters every junction of every error, which is two thirds of all. Only records that are aligned at their minimizer could avoid that, and that is a new counter.
