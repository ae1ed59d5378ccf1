# The cost of fresh memory

**Problem.** On separate hosts, ingest took a third of the job, and I had put that down to the disks. I was about to
overlap it with the scatter. But `dd iflag=direct` read the same files at 2 to 5 GB/s, and a profile of the whole host
showed half of its time in the kernel's copy out of the page cache. In the scatter, a fifth went to clearing pages. Both
have one cause: the first touch of a page that a virtual machine's host has yet to back costs ten or more times the usual.
A host touched 3.4 GB for the input's cache, 0.8 GB for the batches' and 1.8 GB for itself.

## Reading past the page cache

`reads/src/direct.rs` reads a plain file with `O_DIRECT` into one mebibyte for each thread, unless the cache has the file
or the disk proves slow. On a slow disk the cache costs nothing that matters, and saves the next run the wait.

The first version asked the cache about each batch, and judged the disk after 0.2 s. Two hosts of eight fell back and
stayed there. One noisy moment may have done it, or reading ahead, which after one ordinary read makes each next batch
look cached. Now it asks once, at eight places, and judges after a second. Compressed files [now go the same way](sixteen-gigabases.md#fresh-memory-again-and-ingest).

## Condensing the piles

At k=31 and 40x, 86% of the records in a pile are repeats. Between batches, a worker now takes a shard that has grown by
a third of its expected size, merges equal records and reuses the emptied chunks. That leaves 23 to 35% of what it takes
at k=31, 31 to 46% on `noisy`, 38 to 53% at k=47, and over 60% from k=63, where it stops by itself.

I expected it to be nearly free, since counting must merge those records anyway. It is not: the scatter gained 0.33 s on
32 cores, and counting lost 0.07 s.

| `wheat` 100 Mb, seed 31, 8 nodes of 4 threads, memory in use lately | Seconds | Memory, GB |
|---|---|---|
| Never condensing (`044869d`) | 2.40 to 2.65 | 5.9 |
| Always (`10b227b`) | 2.66 to 2.76 | 3.8 |
| Always, with chunks of 512 KiB instead of 2 MiB | 2.58 to 2.98 | 3.4 |

The very first run on that machine, which did not condense, took 4.57 s. So each wins somewhere, and the pile chooses
(`table/src/payoff.rs`): it condenses if it would not fit its budget, or if most of its chunks took over 2 ns a byte to get.

## Together

8 hosts of 2 cores, 1.6 Gbases each, fresh seed 42, caches emptied, in turns; all gave one digest. These hosts were slower
than those of `separate-hosts.md`. On another eight, direct reads took the job from 27.2 and 28.4 s to 22.2 and 22.3.

| | Seconds | Ingest | Scatter | Count | GB a host |
|---|---|---|---|---|---|
| Before (`0e17843`) | 38.9, 39.3, 41.0 | 12.9 | 15.8 | 4.5 | 1.9 |
| Direct reads | 31.0, 31.5, 32.2, 32.8 | 6.0 | 15.6 | 4.3 | 1.9 |
| And condensing | 28.0, 28.9, 28.9, 30.6 | 5.7 | 13.8 | 3.5 | 0.8 |

On one machine of 32 cores with the files on a cold disk, ingest took 2.1 to 2.3 s against 2.4 to 3.0.

## Left alone

- **Overlapping ingest and scatter** was not built. On these hosts both are bound by the CPU, so it would gain little, and
  it would lengthen the time for which a host has the only copy of its input. It would pay behind a slow file server.
- A bare exchange of the scatter's 1.4 GB a host, with no TLS, took 5.3 to 6.6 s where the scatter took 11. Only fewer
  bytes can lower that floor.
- The saved batches still go through the page cache, and voters linger for a second after the end.
