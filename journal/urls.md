# Reads at URLs

**The problem.** A panel's reads lie in an archive or an object store, and are too large to stage. The only way in was a pipe from `curl`, which has one reader, cannot be read again, and brings all the rules of streams.

## The design

An [object](../crates/reads/src/object.rs) has a size, a version and ranged reads. Slices, frames, BAM and CRAM read nothing else, so they work at a URL as they are. Its entity tag is its stamp, so resuming, comparing and `check` needed no new rule.

| Question | Choice, and what lost |
|---|---|
| The library | `ureq`, on the `rustls` and `ring` that thresh has. `object_store` is asynchronous while all readers block, and its chain of credentials ends at a metadata address. It was not built |
| Signing for S3 | Twenty lines on `ring`, pinned by the example in Amazon's manual. `rusty-s3` would have brought `url` and its Unicode tables, about 25 crates |
| Small reads | Replies stay open, and a read takes the one that stands at its offset. A cache of aligned blocks would fetch a block twice at every boundary between hosts, and need memory that `--memory` does not know of |
| The look after each batch | A process asks for a version once, and every reply is compared with that. A count of the changes is in the stamp, or mirrors that disagree could pass as unchanged |
| Secrets | They are cut off before the command line is parsed, so no later code has them to leak. Child processes get them in a file in memory, since an environment could not hold 1,500 long ones |
| A name without its query | `get?id=1` and `get?id=2` are then one name in two commands, like a file that was replaced. So a URL with a query is never taken to be gone, which would give the saved reads of the other |
| The workflow | It asks `thresh stamp`. It takes no URL with a secret, since Snakemake logs its commands |

## Figures

One pair of 436 MB of text from nginx on loopback, on eight nodes. The bytes include the samples that a command takes at its start. The times are single runs on a machine with a load of over 100.

| File | Requests | Bytes fetched, over its size | Ingest, over that from files |
|---|---|---|---|
| Plain | 178 | 1.03 | Not measured |
| gzip | 163 | 1.08 | 1.04 |
| bzip2 | 415 | 1.68 | 0.77, which shows the noise |
| zstd, in frames of 8 MiB | 298 | 2.35 | 1.04 |

A slice of zstd has one frame, searches its whole range for the start of that, and reads on in replies that grow fourfold. A slice of bzip2 had only four blocks here, and reads on to the end of its last in the same way. `pzstd` announces each frame's size, which could spare both.

On a quiet machine, in three runs with 2.6 GB of text on eight nodes of two threads, gzip took 1.03 to 1.07 times as long by URL, with 1.02 times its bytes.
Plain text took 1.7 to 1.9 times as long, which is 0.5 s for 0.27 from memory, with 1.01 times its bytes.

## The second look

`bench/way-in urls` ran three times on 32 quiet cores, in turn with `7ac1799a` and `341b2331`. It reads 2.6 GB of text on eight nodes of two threads, from nginx with eight workers and `sendfile`.

| File | Ingest over that from files: before | After | Bytes: before | After |
|---|---|---|---|---|
| Plain | 1.37, 1.57, 1.48 | 1.54, 1.61, 1.45 | 1.01 | 1.01 |
| gzip | 1.03, 1.19, 1.09 | 1.02, 1.06, 1.03 | 1.02 | 1.02 |
| zstd | 1.18, 1.08, 0.95 | 1.08, 1.00, 1.08 | 2.4 | 1.28 |

- **Plain text misses its aim of 1.2.** It takes 0.41 s for 0.27, which is 6 GB a second. Long reads now skip the copy through a span, and I expected that to show. It gained nothing.
  The nodes use 1 CPU second more than from files, for TCP and for the library's own copy, and that alone is 0.06 s on 16 threads. The 1.9 above was with another setup of the server, and is no baseline.
- **zstd** asks for the rest of a slice's last frame at once, by the size of the frame before it, and has slices of about four frames. Half a frame in each is still fetched only to be searched.
  My first version took that size from the file's first frame, so that every node read the head of every file.

Three later runs on quiet cores gave 1.30, 1.61 and 1.56 for plain text, 1.03 to 1.07 for gzip, and 1.05 to 1.12 for zstd. Plain text took 0.36 to 0.39 s for 0.24 to 0.28, which is 7 GB a second against files in memory. Nothing had been changed.

URLs now run under the simulator's faults, and in three tests of real processes: a lost host, a resume, and an object that is replaced before the resume. Those found no bug.

## Wrong guesses

- My first test of a changing object got a mixture of both versions, with exit 0. The two files had one size and were written in one second, and nginx makes its entity tag of those. No client can see that.
  An object that was modified in the second of the first look is waited for, which covers a writer that is still at work.
- A test that had a server misbehave once passed wrongly at the first look, since a command looks several times, and takes an error there for a pipe.

## What is left

- No server with real latency has been tried. A command opens each input about five times before its job begins, with two requests or more each time, and does so side by side only for many inputs.
- Amazon's own service, its regions and proxies have not been tried. A host has only one request under way for each thread, and one more for its next slice.
