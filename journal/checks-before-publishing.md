# Checks before publishing

[The list of promises](../tests/promises.md) marked several things about the answer as untested, and said that a draft is
checked for gaps but not read back.

## Reading the draft back

Each member already sums the CRC-32 of its text as it writes. Reading that range again, once it is synced, finds a draft
that another program has written into, and a gap on a filesystem that cannot seek holes. It comes from the cache, so it
does not test the disk. The bar was about 1% of the job.

wheat100, `--unitigs`, 8 nodes of 4 threads, 293 MB of contigs, five runs each. The machine was busy (32 cores, with a load
of 93 at the end), so the difference of two jobs' times would have said nothing, and the step itself was timed.

| Who reads | Its seconds, on the slowest node | The job's | Its CPU-seconds | The job's |
|---|---|---|---|---|
| Each node its own range, all being on one host | 0.013 to 0.026 | 5.7 to 6.5 | 0.13 to 0.18 | 40 to 46 |
| Rank 0 all of it, each node passing for a host | 0.042 to 0.059 | 3.4 to 6.8 | 0.11 to 0.13 | 36 to 46 |

The first is 0.2 to 0.4% of the time, and does not grow with the team. It is kept, also for both copies of each part under
`--parts`, which was not timed. The second is 0.8 to 1.3% with only 8 hosts, and one host's work grows with the whole
output, which at full size would not fit its cache. It was built (`340aecf`) and removed: text that other hosts send to the one
draft is still checked only for gaps.

## Tests, and the bugs that were planted to try them

| Test | How it gets there | It fails if |
|---|---|---|
| `counts_that_are_one_more_…` | The rig adds a singleton to the spectrum on its way between nodes | The check is skipped |
| `contigs_with_a_wrong_base_…` | It changes the middle base of each long contig that travels | The check is skipped, or only the number of k-mers is compared |
| `a_draft_with_a_changed_byte_…` | The test writes into the draft while rank 0 is held | Nothing is read back |
| `every_result_is_synced_…` | The rig replaces the C library's `fsync`, `fdatasync` and `rename` | The sync of the reports, of the draft, or of the folder before or after the last rename is left out |
| `every_batch_is_in_two_racks_…` | It looks for each batch on six disks, before and after a loss | `--rack` is ignored |
| `cold_files_give_the_same_contigs` | It evicts its files from the cache | A direct read changes a base |

The last does not demand that reads were direct, since that depends on the filesystem and on how far it reads ahead. On
one that is in memory it proves nothing, and passes.

## A false alarm at 2.56 Gb

On 64 hosts, `plant` with seed 9061 failed twice at `db0a54b`, because the checksum of the contigs did not match. Three other large seeds and all small ones had passed.
The check was wrong, and not the contigs. Two neighbours may differ in three bases of their overlap, and the second is then not read back there. But it was compared
with the contig, which can hold the bases of a third anchor, so the differences added up. A trace found one such place in the whole genome, with four. At 16 Gb most
jobs would have met one. The anchor is now compared with its neighbour, as it was when they were joined. That seed and one more then passed on 64 hosts, and the case is a unit test.
