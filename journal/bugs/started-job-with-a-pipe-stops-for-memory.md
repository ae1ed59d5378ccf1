# A job whose `--memory` was accepted fails later if a pipe or a stream has very many batches (open)

**Found by.** A checker of the documents.

**How it showed.** With `--batch-size 4K` and the least memory, a job ended with 1 after 2,759 batches of a pipe, though `--memory` is to be kept by spilling or refused at the start.
It loses no saved read, and goes on with more memory. By the guide, a record of many megabases is refused in mid-job too, and so is a long zstd window in a pipe.

**Cause.** The lists of the batches are held in memory, and [the job ends](small-batches-of-a-pipe-exceed-memory.md) rather than let them exceed the limit. Nothing tells at the start how long a pipe will be.

**Why it is open.** Those lists could spill, but the store, the bindings and the inventories all use them, and every acknowledgement rests on those. That change was not tried.
Batches that grow with their number would only move the limit, since each thread holds one, and would change what a stream's saved batches mean.
Letting small batches grow to the usual size would make the script pass, and help no job of the default size. The free disk bounds a pipe, but lists for a terabyte of it would take 2 GB at every start.
With the default `--batch-size`, the least memory of one node lists over 20 GB of text, and each further gigabyte about 2 TB.

**The lists are not the only cause, nor the first.** These ran on one node of one thread, once each, with a build from just before `033bf1be`.

| Through a pipe | Batches | The node's memory |
|---|---|---|
| 2.4 Gb of `wheat` at the default `--batch-size`, in the least memory | 601, of about 2,600 that may be listed | **80M of its 63M,** with a warning and exit 0 |
| 86 Mb in batches of 1M | 84 | 17 MiB of heap while it reads, and 34 afterwards |
| The same in batches of 4K | 21,419 | 50 and 110, so 1.6 and 3.6 KB a batch |
| The same, with all of mimalloc's blocks in a mapped file | 21,419 | 7 and 69, besides the pages of that file. It took 15.3 CPU seconds for 4.4 |

So at the default size, the lists are about 2 of the 17 MiB by which the first job went over. The rest fits what a job of files is asked for at the start: a byte for 128 bases, which is 18 MiB here.
That is for the write buffers of the buckets, and for the place and checksum of each piece that is spilled. Spilling the lists of batches would therefore turn the refusal into a silent excess, and mend nothing.
The least memory would have to stop growing with the input. That takes an index of the spills that itself spills, as well as lists of replicas, bindings and verdicts that do.

The last row tried to get all of that at once, by letting the kernel page the heap. A preloaded library mapped a file in place of mimalloc's arena. About half of the growth stayed in large blocks, and the job took 3.5 times the CPU time.
Such pages would also have no checksum, though they hold the bindings, and a disk that hangs would stop the heartbeats. It was not built.

**A giant record.** A batch holds whole reads, and each thread needs three bytes for each of its letters. In the least memory that refuses a record of over 10 Mb. Splitting it would need
k, which saved reads do not know, since they serve any. [The chromosomes of a FASTA file](chromosome-ends-a-started-job.md) are now found at the start. One in a pipe, after short records, or late in a large file is not.

**A long window in a pipe.** The decoder needs it in one piece of memory. Until it comes, the pipe is the very bytes of one that fits. To count 128 MiB for each pipe at the start would
raise the least memory of one node from 107M to over 360M, and refuse jobs that succeed today. A window in a mapped file was tried in a small program of C, which let go of the pages after every block. For 418 MB of FASTQ from `zstd --long=27`, it still had 115M resident
for 129M, since the matches of one block lie all over the window. It took 2.8 s for 1.3 s, and no checksum would guard those pages.

**Test.** The scripts for [the record](../../tests/known/inputs/giant-record-ends-a-started-job.py), [the window](../../tests/known/inputs/long-window-in-a-pipe-ends-a-started-job.py) and [the batches](../../tests/known/histories/started-job-with-a-pipe-stops-for-memory.sh) are expected to fail.
