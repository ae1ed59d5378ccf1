# Checking only the blocks that a lookup reads

**The problem.** A table had one checksum, and nothing may be printed unchecked. So `dump --seqs` read the whole table for one k-mer, which for wheat is some 50 GB.
And `matrix` opened every input again for each range of 16,000 k-mers. Each open walks the path to refuse a colleague's links, which is about 24 calls.

## The sums

| Option | Why it was or was not chosen |
|---|---|
| Checksums within the files | KMC's and kmersGWAS's formats have no room |
| A few thousand ranges in `run.json` | A range of wheat would have 12 MB, and one gene would touch half of them |
| A cache that `dump` makes on first use | It would write into a folder that may be a colleague's, or read-only |
| A block for every 1,024th record | A node knows the numbers of a matrix's rows only after the merge, and would hash them again |
| **A block at each record whose hash is low** | The checksum needs that hash anyway, and the file is the same on any nodes |

An entry has the totals of all records *before* its block. So a block may span two nodes, and one prefix scan makes the file. The entries need no checksum, since each is compared with the records.
A first draft trusted the next entry's key. If that was damaged upwards, a k-mer of the next block would have read as absent. So the next block's first record is read too.

A table without the file, or with that of other records, is checked whole as before. No stored table needs converting.

## Measured

The table has 128 million 31-mers in 928 MB, and was in memory. Its sums have 2.6 MB. The machine was very busy, and the new build was one with assertions, so go by the bytes.

| Lookup | Bytes read before | Now | Seconds before (3 runs) | Now: typical; slowest of 100 |
|---|---|---|---|---|
| One k-mer | 933 MB | 1.1 MB, or 0.12% | 1.02 | 0.04; 0.17 |
| A gene of 3 kb | 934 MB | 52 MB | 0.84 | 0.08; 0.20 |

The 1.1 MB are the end of KMC's index, which is compared on opening. A gene reads 17 KB for each k-mer, since a k-mer falls into a long block more often than into a short one. Neither figure grows with the table.

## Open inputs

A merge now keeps as many inputs open as a quarter of its descriptors. For 64 tables of 10 Mb, opens and stats fell from 837,000 to 20,300, with the same matrix.
Two tests then showed that a table which is moved or replaced during the merge no longer failed it. So the end of the merge compares the inodes. Doing that, and the look for missing inputs, by a plain `stat` left **12,000**, on smaller tables.

The aim was 10,000. What was left is seven guarded walks for each table, through a path of four folders, and does not grow with the tables. A walk asked twice for the status of each name. Asking once leaves **9,465**, and 10,388 through five folders.

**Not done.** A merge still searches each input for both ends of each range, in about 20 small reads. The sums could give those places at once.

## One gene, on a quiet machine

`bench/way-in lookups` ran once at `341b2331`, on a genome of 100 Mb at 8x. The times are those of the whole command. The served table had 400 MB of memory, and the rest was spilled. All files were in the system's memory, so a real disk adds its own time.

| Lookup | Times | Typical | Slowest 1% | Read |
|---|---|---|---|---|
| `dump --seqs`, 3 kb, in a table of 946 MB | 200 | 32 ms | 40 ms | 53 MB |
| `query`, one k-mer | 200 | 16 ms | 20 ms | 0.1 MB |
| `query`, 3 kb | 100 | 39 ms | 49 ms | 28 MB |
| `query`, 1 Mb | 1 | 2.2 s | | 5.0 GB |

The first three read only their blocks or partitions, and were left as they are. The last reads nearly the whole table for each batch of 131,072 k-mers.
So once a batch has taken half a second, the next are eight times as large. That did not happen in this run, whose batches took 0.27 s. Lowering that bound would send a table in memory down the same way, one batch at a time.
With a genome of 40 Mb on two busy cores, batches did take that long. In single runs, 1 Mb then read 1.1 GB for 3.5, and 3 Mb read 2.2 GB for 10.9.
