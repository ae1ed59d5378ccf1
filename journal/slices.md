# Reading pairs from a few large gzip files

**The problem.** Real input is two gzip files of tens of gigabytes. At `1e8ecc8` one node inflated each file and kept
the first copy of all its batches. On 16 nodes, `wheat` at 100 Mb took 10.2 s from two files and 6.7 s from 16, and
the two readers saved 516 MB each where the others saved 70. Mates were cut into batches by the byte offsets of their
own files, so they ended up on unrelated nodes.

## What a batch of pairs is

A batch holds the pairs whose first mate starts in a fixed range of the first file's text. So batches still depend only
on the text, and not on compression, slices or the team. That made everything else safe to choose freely: a file can be
read in slices, then by one node after a fault, then in other slices, and the batches fit together. Batches of a fixed
number of pairs would have done that too, but would have no bound in bytes. Batches defined by gzip slices would not.

The format already kept each read's length and the places of its N, so it gained only a flag. Our first version spanned
the whole `--batch-size` in each of the two files. That doubled every buffer that holds a batch, and a test of
`--memory` failed by 0.3 MB. A batch now spans half in each.

## Two ways to read, and both are kept

| | One reader for each lane | Slices |
|---|---|---|
| How | Inflates and parses both files in step, while the text is in the cache | All threads take ranges of the files, in supersteps |
| Waits for other nodes | Never | Three times in a superstep |
| After a fault | Inflates again from the start | Resumes at the last slice before the first missing batch |
| Saves | On the reader and its partners | Evenly on all nodes |

`wheat` at 100 Mb in two files from `pigz`, with 8.5 GB of text, read into batches that are not saved
(`cargo run --release -p thresh-slices --example read`). The machine was heavily loaded, so only CPU time is given. All
runs gave the same digest.

| | CPU s | Bytes read, over the files' |
|---|---|---|
| One reader for each file, not paired, as at `1e8ecc8` | 6.6 | 1.00 |
| One reader, paired | 8.2 | 1.00 |
| Slices on 3 threads: one slice of each file at a time, so its history is known | 10.7 | 1.01 |
| Slices on 8 threads | 15.2 | 1.01 |
| Slices on 32 threads | 17.4 | 1.02 |

So slices cost twice the CPU time, as [inflating on several threads](gzip.md) always has, and pay only where threads
would otherwise be idle. In a whole job on a quiet machine they also keep the threads only about two thirds busy. With
eight lanes on 16 nodes of 2 threads, ingest took 1.27 s in slices (`94c7c43`) and 0.86 s with one reader for each lane.
But the readers then saved 1.49 times the mean, against 1.06.

`ingest/assign.rs` therefore lets nodes read alone unless one would save 1.5 times the mean, or slices would be faster by
those figures. Uncompressed pairs always go by slices, which need no second pass there. Uncompressed single reads, and so
`--unitigs`, are read as before.

## Results

The yardstick's `wheat`, on one quiet machine with 32 hardware threads and the files in memory. The two files are the 16
joined, so each has eight gzip members; as one member each they took the same time to ingest. Wall seconds are the median
(range) of three runs, or both of two. All runs of one assembly gave the same bytes. `bench/run delivered` repeats the
first two rows with `thresh simulate`'s reads.

| Default assembly | 16 gzip files | 2 gzip files | Ratio | Of which ingest | Most saved over the mean, from 2 |
|---|---|---|---|---|---|
| 100 Mb, 16 nodes | 5.22 (5.12 to 5.35) | 5.79 (5.77 to 5.82) | 1.11 | 0.86 and 1.50 | 1.01 |
| 500 Mb, 64 nodes, `pigz -3` | 31.9, 27.9 | 31.7, 26.8 | 0.98 | 6.1 and 6.8 | 1.00 |
| 100 Mb, 16 separate hosts, four runs | 7.40 (7.10 to 7.67) | 7.27 (7.19 to 7.33) | 0.98 | 1.79 and 1.74 | 1.01 |

In the last two rows the 16 files are read in slices too. The hosts were virtual machines of 4 cores, 2 ms apart, and each
had a copy of the files on its own disk. A file server has not been tried. With one host killed three quarters of the way
through ingest, the others finished it in another 0.9 s.

| `--unitigs -k 31`, 100 Mb, 8 nodes | `1e8ecc8`: wall, CPU | Now |
|---|---|---|
| 16 plain files | 1.95, 49 | 1.93, 48 |
| 16 gzip files | 2.23, 52 | 2.27, 52 |
| 2 gzip files | 4.41, 58 | 2.99, 66 |

On 16 nodes, `strace` counted 1.02 times the two files' bytes being read.

Pairing is not free. Ingest of the 16 plain files takes 0.55 s as pairs and 0.35 s as single reads, in a job of 4.7 s.

## Choices within the slices

- **Supersteps, and not a pipeline.** The first sketch had each slice wait for its history from the node before. That is one
  network hop after another, for tens of thousands of slices, and needs its own flow control. But what a slice does to
  the last 32 KiB is a function, and such functions compose. So the histories come from one prefix scan along the tree of
  reductions, and the program stays a sequence of collective steps that the simulator can run. We did not build the
  pipeline. The price is that a superstep waits for its slowest thread.
- **Records that straddle two slices** need no message. A slice has the 32 KiB before it anyway, so every boundary is
  moved back by 16 KiB. A gzip file with longer records goes to one reader, with a warning.
- **Names travel as 32-bit hashes,** a tenth more than the packed reads. So the node that finds a mismatch knows the
  record but not the names. Within the first four million records one reader goes over the files again to show them.
- **The two files are kept at the same record,** by their measured bytes for each record. Taking the same fraction of each
  would let reads pile up without bound where one file is compressed or trimmed differently along its length.
- **Access points are kept in memory,** by the node that read the slice. That covers the loss of a node, after which only
  the batches that were on their way are missing. It does not cover a restart of the whole job, which reads an
  unfinished lane from its start and skips the saved batches.

## Long reads

A record of HiFi has 30 KB, so the overlap of 16 KiB never held one, and every `hifi.fq.gz` went to one reader. The runs on 64 hosts hid that, since each host had files of its own. A tester of the manual found it.

| Option | Verdict |
|---|---|
| Inflate on beyond the slice's end, until its last record ends | It has no limit of length, but gzip, each kind of frame and the loans would each need a way to do it. Not built |
| A longer tail for every file | Short reads would send and keep four times the bytes for nothing |
| A tail of 128 KiB if the file's first 16 KiB have a line of over 1 KiB | Chosen. It holds a read of 65 kb |

Tails still compose: one that is shorter has all of its slices' text, and takes the rest from the tail before it. The slice is moved in its buffer to make room. A node keeps 4 MiB of access points as before, which are now 32.
A longer read at a boundary still gives the rest of the file to one reader, and so do long reads that follow short ones.

With 20 Mb of `cereal` at 25x in one file from `gzip -4`, on eight nodes, the reader had saved 130 MB and each other 19. Now each saves 31 to 34 MB, for the same contigs and 1.3 CPU seconds more.

## What went wrong

- At first, ingest of plain pairs took 0.70 s (`d43e2e7`). The planner gave the two files of a lane to different nodes, so
  every second mate crossed the network, and each node saved a superstep's batches in one go. Each thread now reads a part
  of both files, and saves between slices.
- The two readers at a boundary must find the same deflate block. The search looked at four bytes at a time and stopped
  320 bytes before the end of the file, so a block right at that limit was found from one alignment and not from another.
  One seed in 150 showed it, as a needless fall-back to one reader.
- We expected much from filling in, checking and parsing a slice block by block while it is in the cache. It saved 4% of
  the CPU time with 32 threads and nothing measurable with three: the first of the passes still has to fetch the text.
- One program often writes both named pipes of a lane in turn. A reader that takes a batch from one pipe and then from the
  other waits for ever, so each pipe gets a thread and a bounded queue.
