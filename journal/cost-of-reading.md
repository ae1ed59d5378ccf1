# The cost of reading

**The problem.** Ingest and trimming took 5.9 CPU seconds a Gbase at `4f0f696`, of which inflating needs 2.0 and parsing 0.2. **That floor is missed by far:** they now take a tenth less CPU time, and a sixth less wall time.

## On 32 cores

These are three runs of each build in turn, on an AMD EPYC with AVX2, from the command to the end of trimming. The machine often had to wait for its host, and on a quieter one `4f0f696` took a quarter less wall time.
CPU time is that of the whole machine.

| `plant` from gzip | Gbases | `4f0f696`: seconds | CPU s | Now: seconds | CPU s |
|---|---|---|---|---|---|
| Inbred at 13x, two files of many members | 8.1 | 4.73, 3.62, 3.69 | 56 | 2.91, 3.09, 3.10 | 48 |
| The same in `--memory 8G`, on a disk | 8.1 | 3.60, 3.67, 3.59 | 53 | 2.92, 3.00, 3.04 | 47 |
| Two files from `pigz -3` | 4.2 | 2.49, 2.57, 2.56 | 38 | 2.12, 2.24, 2.02 | 34 |
| Those on eight nodes, of which one has one core instead of four | 4.2 | 4.45, 4.60, 4.54 | | 2.97, 2.88, 2.96 | |
| 16 files | 8.3 | 3.06, 2.95, 3.19 | 53 | 2.80, 2.59, 2.76 | 45 |
| `submit` of one file from `pigz` | 2.1 | 8.36, 9.38, 9.25 | 13 | 4.80, 4.76, 4.74 | 27 |

## Each change

CPU seconds are for a Gbase, from profiles on a loaded machine with AVX-512, where inflating takes 1.1.

| Change | Gain by itself |
|---|---|
| The check of mates' names compared two empty slices. Their pointers lead nowhere, and a masked load from there takes the processor 150 ns | 0.5 where nodes read alone. It was added after `4f0f696` |
| Adapters are sought in the bit planes of a whole batch, and a pair's overlap in one vector | 0.45 to 0.25 |
| The reader of a batch adds up its trimmed totals, so the pass of trimming reads no pairs | One scan of the saved reads, which is 7 GB in a job of 27 Gbases |
| A remembered tail takes three bytes instead of eight | At 27 Gbases in 8 GB, those of `plant` would have needed 90 MB of the 64 allowed, so each scan trimmed a part again. That is calculated |
| Packing the letters also finds the end of their line | 0.27 to 0.19 |
| Mates are put side by side in blocks of words | 0.16 to 0.08 |
| A slice is parsed where it was inflated | None that we could tell from the noise |
| Slices begin before the batches are saved, and all have one size | Wall time over that of `4f0f696` went from 0.93 to 0.83, but on two different machines |
| A slow node gets shorter slices | The fourth row above: 0.65, where the third has 0.83 |
| `submit` inflates on eight threads, in both of its passes | The last row, for twice the CPU time |

## What is left

Of 48 CPU seconds in the first row, inflating takes 14 and its CRC 2. Parsing and names take 4, pairing 2, and trimming with its totals 5. Copies in memory take 6, and the kernel 8.
Most of those two are the two saved copies, which pass through a message, TLS, a socket and the page cache. Nodes of one host could hand a batch over in shared memory.
A file of one member is still inflated twice, which explains the third row. A decoder that writes both passes at once would mend that, but must first match sirocco.

## What did not help

- I took the copy from a slice into the parser's window for the 5 s of `memmove`. Removing it changed next to nothing.
- Writing 1 GB took the kernel 0.37 to 1.1 s as it is done now or with an early write-back, 0.35 with `RWF_DONTCACHE`, and 0.14 with `O_DIRECT`. That needs aligned records, and so a new format, and makes the writer wait for the disk.
- The compiler split the eight words of the overlap's test into vectors of four, two and one, until it was made to store them.

## Inflating for a host that alone has its files

This was not built. The slowest of [240 hosts](full-job.md) read 0.2 Gbases a second, and the median one 0.35. Compressed reads take 0.53 bytes a base, and those hosts send 116 to 200 MB a second at the cost of a core. So a slow host
could give away 0.2 to 0.4 Gbases a second at best, and would read less itself. That is at most 3 s of 74. A host that reads a shared file alone still holds up the others too.
