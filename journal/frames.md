# Dividing bzip2, xz and zstd

**The problem.** One node read such a file, on one thread. One pair of bzip2 gave 9 to 17 Mbases a second, so the full job would have taken ten hours on any number of hosts.

## The design

A slice of [frames](../crates/reads/src/frames/mod.rs) is a slice of gzip that copies nothing from its history. It gets the same two made-up histories, and its second pass ends there. So carries, access points,
the overlap of records and the ring of threads on one host all serve as they are, and a slice that has no frame passes the history on by itself.

| Format | How a frame is found | What the library is given |
|---|---|---|
| bzip2 | By its mark of 48 bits, at any bit | A stream of that one block |
| xz | By the index at the end of each stream | A stream of that one block, with an index of its own |
| zstd | By its mark of 32 bits, and the headers of four blocks | All bytes up to the next slice's first frame |

- **False marks.** 200 GB of bzip2 have one of each kind in 180 files. Five more bits are checked after a block's, and a stream's end must be followed by a header. The slice with a false mark fails, and one node then reads the file.
- **The stream's CRC of bzip2.** Each block has its own, so I first meant to leave it out. But then slices would take a file that `bzip2 -t` and a pipe refuse.
- **zstd's end of a slice.** To follow its own frames to the end would spare a reader the search. But a frame that the next reader does not recognise, as before garbage, would then be dropped in silence.
- **The size of a slice** is a tenth of a frame under a whole number of frames. With exactly one frame's size, some slices of every superstep get two, and all others wait for those.
- **Whether to slice** goes by the ending of the file's name, since the manifest does not say which compression a file has. A wrong name costs only speed.

## What cannot be divided

`zstd` writes one frame however many threads it has, and `xz -T1` one block. Their matches reach back megabytes, and xz's probabilities depend on all that came before, so the trick of gzip's two histories does not carry over.
Each such file now has a thread that only decodes. `xz -9 -T0` has blocks of 192 MiB and a window of 64, for which a thread's share of the memory is not planned.

## Figures

One pair of 436 MB of text on eight nodes of one thread. The contigs are the same for each codec. The machine had a load of over 100, so these are CPU seconds of ingest.

| Codec | All nodes | The busiest |
|---|---|---|
| bzip2 | 37.6 | 5.2 |
| xz, in blocks of 3 MiB | 5.6 | 0.8 |
| zstd, from `pzstd` | 1.6 | 0.2 |

## Many files

16,000 files took 12 s before the first node started, in about ten guarded opens of each, one after another. Those now run on up to 16 threads, and so does each node's look at its stamps.
Describing the inserts of 8,000 lanes took 2 s more, mostly in describing their library again after each.

To trust `stat` on a local filesystem, and open a file for its stamp only elsewhere, would have spared those opens. The test of cached attributes imitates NFS on a local disk, and failed, so that was dropped.

## On a quiet machine

Three runs of `fe7941f1` on 32 cores. The earlier version was not run beside it.

| Job | Seconds | Aim |
|---|---|---|
| Ingest of that pair in bzip2, on one thread | 23.6, 18.3, 29.2 | |
| On eight nodes of one thread | 6.7, 5.7, 7.6, which is 3.2 to 3.8 times as fast | 6 times |
| On one node of eight threads | 5.6, 5.4, 6.5 | |
| Ingest of 2.6 GB on eight nodes of one thread: xz; zstd | 4.3 to 4.4; 1.7 to 1.9 | |
| The whole job from 2 files; from 16,000 | 1.6; 10.7, 9.6, 9.6 | Twice |

One node of eight threads, which has no supersteps, gains hardly more than eight nodes. So the decoders probably slow each other, in the cache that they share. That was not measured, and separate hosts would show it.
Of the 8 s that 16,000 files add, 2 are in ingest. The rest has not been profiled since.

## The second look

`bench/way-in files bzip2` ran three times on 32 quiet cores, in turn with `7ac1799a` and `341b2331`. **Both aims are still missed.** The changes were not timed one by one.

| | Before | After | Aim |
|---|---|---|---|
| Seconds from two files, on 6 threads | 1.09, 1.15, 1.05 | 1.03, 1.00, 1.13 | |
| From 16,000 | 7.2, 6.8, 7.6 | 4.7, 4.4, 4.7, which is 4.2 to 4.6 times as long | Twice |
| The same on 32 threads, where two take 0.7 to 0.9 | 7.7, 6.8, 7.3 | 4.2, 4.1, 4.7 | |
| Ingest of the bzip2 pair on one node | 11.4, 11.3, 11.5 | 11.3, 11.5, 11.8 | |
| Times as fast on eight | 5.2, 2.8, 2.0 | 5.7, 2.4, 3.1 | 6 |
| CPU seconds of those eight | 13.6, 18.4, 22.5 | 13.9, 21.0, 16.5 | |
| Eight copies of `bzip2 -d`, over one, just after | 7.4, 6.2, 4.2 | 6.7, 4.6, 4.7 | |

**bzip2.** The library spends 73% of all time in its output loop, which chases one chain of pointers through 3.6 MB for each block. The CPU time of eight nodes swung from 14 s to 22 within minutes, and `bzip2 -d` swung with it.
So the shared cache probably sets the ratio, which separate hosts would not share. They have not been tried. Eight nodes were busy for only 49 to 87% of their time, since each superstep waits for whichever decoder is slowed most.
Slices of frames now have the largest unit from the start, which was to even that out. Its gain is within the noise. The crate `lbzip2` was not tried, since the versions that I read skip a block's CRC.

**Many files.** Each file was opened about 15 times, by a guarded walk of some 35 calls, and half of all CPU time was the kernel's.

- A thread now remembers the last folder that it has walked to, and walks only the last name if the system still reaches that inode.
- A look for BAM or for a long window reads the head alone, and no longer parses it.
- The looks at links and at state folders go by folder. Stamps are doubted only if there is a job to resume, and a record is parsed once.

What is left has no single cause. These are the seconds that 16,000 files add, from a profile of a build with assertions on a busy machine:

| Where | Seconds |
|---|---|
| The command opens each file seven times: for its window, its kind, its mate, its stamp, its ends and its first records | 1.2 |
| The list of inputs travels as JSON: three times in `launch.json`, then in each node's record and manifest, and again at the end | 1.0 |
| Every node takes the stamp of every file, before and after the reading | 0.6 |
| Reading 8,000 lanes, and the close look for shared reads | 0.9 |
| Describing 8,000 lanes' inserts, and listing them in the results | 0.6 |

Twice would leave 1 s for all of that. It would take one open for all looks, a list that is written once, and stamps by the readers alone. More threads do not help.

## The third look

`bench/way-in` ran three times on 32 quiet cores, with `a0476b4d` in turn for the files. **The files miss their aim, and bzip2 meets it in one run of three.**

| | Runs | Aim |
|---|---|---|
| Seconds from two files, on 6 threads | 1.10, 0.98, 1.16 | |
| From 16,000 | 4.56, 4.10, 4.72, which is 4.1 to 4.2 times as long | Twice |
| The same with `a0476b4d` | 47, 51, 57, which is 42 to 48 times | |
| On 32 threads, where two take 0.7 to 0.8 | 4.27, 3.85, 4.24 | |
| Ingest of the bzip2 pair on one node | 11.3, 11.3, 11.7 | |
| Times as fast on eight | 6.6, 5.2, 5.3 | 6 |
| CPU seconds of those eight | 12.5, 13.8, 14.8 | |
| Eight copies of `bzip2 -d`, over one | 7.7, 7.7, 5.8 | |

**bzip2** was not changed, so its earlier 2.4 came from the machine. Eight decoders take 10 to 25% more CPU time than one, which allows 6.4 to 7.3, and they are busy for 80 to 91% of the time.

**Many files** got one change: describing a lane's inserts no longer divides for each size that no read has. The ratio was 4.2 to 4.6 before, so the gain is about the noise. A profile with call stacks confirmed the table above.

- A guarded open takes about 13 system calls. Each file is opened seven times by the command, twice by every node for its stamp, and about four times by its reader.
- The kernel had 46% of all samples, and 11% were in its spin locks, so more threads do not help.
- The aim leaves 65 microseconds for each file, and the job takes 210.

One open for all looks would change how the command decides that a file is the one that was meant, and stamps by the readers alone would change what a node knows after a loss. Neither was built.
