# An audit after paced waves and the changes to spilling

The auditor wrote none of the code, and aimed at what is new since `4640ed9`. In 1,748 fresh schedules with 3,224 faults, no run gave a
wrong byte, a wrong count or a false success, lost an acknowledged batch, or hung. **`--memory` was exceeded,** and now and then still is.

## What is promised, and what checked it

The promises are those of the README, [the guide](../README.md#the-manual), [the list](../tests/promises.md) and `--help`. The auditor's driver shares
no code with the project's harness, and is not in the repository. It records each command, exit code, acknowledgement and answer. It assembles
paired gzip files of 0.4 to 10 Mb on 3 to 64 nodes, with a network namespace for each host. In any phase, and during recovery, it kills a node, a host or
all, and brings back their own, an old, a damaged or an empty folder. It also stops them, and makes partitions (partial and one-way too) and lossy or slow hosts.

| Promise | How it was checked |
|---|---|
| 1. An acknowledged batch outlives a host. | A host loses its disk after a stream was closed, and the stream is never offered again. |
| 2 and 3. Counts are exact, and none is answered early. | Lookups run throughout. They, the spectrum and the totals are compared with the driver's own counting. |
| 4. All results are the reference's. | As `contigs.fa` appears, and at the end. Under `--parts`, each copy of each part is read. |
| 5. A survivable fault only costs time, and any other is loud. | One fault must not fail a job, nor may several that heal. Otherwise it must exit with 75 and then resume. |
| 6. Exit 0 is true, and a user's file stays. | At each exit, and by `thresh check`. |
| `--memory` is kept. | Two jobs in five get the least that `plan` names, or 8M more, and the system's count is read. |
| Kept state serves other options. | One state is used for 19 runs in a row that vary the options. |

Slurm, power cuts, full disks, other users' files, separate machines, speed and quality were not audited.

| Build | Passed | The others |
|---|---|---|
| `d6e08db` | 400 of 450 | Took up to 2.1 times their memory |
| The same with assertions, grouped shards, and waves from two batches on | 365 of 365 | Memory was not judged |
| With the first three remedies below, on genomes of up to 10 Mb | 273 of 277 | 1.01 to 1.02 times |
| With all but the last fixes | 243 of 244 | 1.10 times |
| `f719b30` | 411 of 412 | 1.05 times |

The driver at first missed the planted bug `one-copy`, in 37 schedules. For the last 156 above, it also strikes between the closings of two streams. That catches the bug in 5 of 14.

## What was found

- **Each lookup took a thread of its own,** and the idle threads kept about 3 MB each. With 48 clients, a node took 101 MiB of 55. A node now does as many
  lookups at a time as it has threads, each on a thread that ends with it, and tells a client that has waited for 0.5 s to ask again. The limit alone was not enough.
- **The code alone is 22 MiB resident,** and 20 were allowed for all of the process. That is now 32. The simulator's nodes get 12 MiB more, so their pools are the same.
- Each batch of pairs kept 19 kB outside the pool, and a job in which every node failed never ended, since each new leader began the pause limit afresh.
  [A review](review-of-changed-tests.md) found and mended both at the same time. Its changed tests, `3eba5df` and `1681ea0`, are stricter than the old ones.

What remains was seen only after faults, within 8M of the least memory, and with batches of 1M or less. Its cause was not traced.

## Planted bugs

`tests/mutants/storage/run` plants four bugs in the slices, three in the pool and four in the checkpoints. Nine were caught. An extent that frees a block too
many and a stage's key that ignores the options were not, and each now has a test that fails with it.
