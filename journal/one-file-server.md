# Reads and results on one file server

**The question.** Are shared files read once, in large requests and by all hosts? And what does one `contigs.fa` in a shared OUT cost beside `--parts`?

The server was a model through FUSE, with a cap on its speed, a cap on each host's link, 2 ms for each request, and a page cache for each of eight hosts, which read 128 KiB ahead as NFS does.
The job was `plant` at 25 Mb, in 550 MB of gzip. Each figure is one run on a loaded machine. No real server has been tried.

## Reading

| | Bytes over the files' | Mean request | End of ingest, over the time that the server needs |
|---|---|---|---|
| Two files, before | 1.33 | 837 KiB | 1.38 |
| Two files, now | 1.03 | 842 KiB | 1.03 |
| 16 files, before | 1.09 | 126 KiB | 1.01 |
| 16 files, now | 1.09 | 309 KiB | 1.00 |

The server gave 60 MB a second before, and 30 afterwards, since the machine had become busier. The clock starts when the nodes do, so it leaves out most of the 9% in the last two rows. Those are the 400 kB that every task reads of every file
at its start, and do not grow with the files.

Around each slice, the kernel read ahead into the slices of other hosts. It is now told not to. Linux also cuts one `fadvise` down to the device's largest request, so a long slice is announced in pieces of 1 MiB.
A node that reads a file alone keeps 8 MiB ahead in the same way, once it is past the first 8 MiB, which are a quarter of these small files.

## Publishing

Every host wrote its own range of the draft, but the publisher then read all of it back through its one link. At 16 Gb that is over 32 GB of contigs and scaffolds.

| With links of 20 MB a second | Most MB through one link | Seconds of publishing |
|---|---|---|
| `--parts`, which writes two copies | 18 | 1.8 |
| The publisher reads all back | 69 | 4.8 |
| **Each host reads what the next has written** | 19 | 3.0, with the whole job over twice as slow from other load |

So the bytes are now those of `--parts`, and we have no clean measurement of the time. Reading one's own range would test only one's own cache. The round of hosts passes through the publisher, so if any two see different files, one notices.
A range that its checker cannot confirm is read by the publisher, since a stale cache must fail no job. When the model changed a byte in each of one host's writes, the job failed and published nothing.
