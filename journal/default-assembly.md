# The cost of the default assembly

**The default is no longer three rounds,** except for single reads. This entry is from before [the pairs](pairs.md) were
used.

## The problem

Unitigs at k=31 had all the tuning, but users run three rounds with cleaning. On `wheat` at 100 Mb that took 2.8 bytes a
base, and on 1,000 nodes most of its time went to exchanges that carried next to nothing.

A profile by phase and a list of every shuffle with its size showed three things.

- **Solid k-mers were kept until the round ended**, because the threshold is not known while counting. At k=113 that is
  80 million rows of 40 bytes, against 1.35 GB for all distinct super-k-mers.
- **Each thread's hash tables were mostly empty slots**, of up to 72 bytes.
- **Rescue took 52 and 38 hops** in the first two rounds, since among split junctions every step is a hop. After the
  third hop none carried as much as 0.6 MB, and each cost a frame on every link, and a reduction.

## What was kept

- **A guess of the threshold** (`job/count/seal.rs`). Solid k-mers weigh most, for each base, where coverage is low, and
  there the threshold is 2. A node whose shards so far say so compacts the next ones at once and keeps only their
  records. At k=113 and 127, 17% of the solid k-mers were still kept, and those only until the threshold is known.
- **Long keys end to end**, behind a table of 4-byte numbers (`hash_table/dense.rs`). This had been dropped when one
  thread at k=31 was the measure ([table-kernels.md](table-kernels.md)). Keys of up to 16 bytes stay in their slots.
- **Light exchanges** (`exchange/src/tree.rs`) go along the tree of reductions and report their own total, so a late hop
  is 2 frames a node instead of 64 on 1,000 nodes. They are used below 64 bytes for each frame saved: 4 MB on 1,000
  nodes.
- **Giving memory back between rounds.** The allocator held a round's kept shards while the next round's piles were
  mapped.

## Measurements

`wheat` at 100 Mb, fresh seeds, an idle machine of 32 cores, the builds in turn, all with the same contigs. Medians and
ranges.

| 8 nodes of 4 threads, four runs | Wall s | CPU s | Sum of peaks, GB |
|---|---|---|---|
| Before | 8.30 (8.23 to 8.33) | 201 (197 to 205) | 11.2 (11.0 to 11.4) |
| All but giving back | 7.43 (7.10 to 7.51) | 180 (170 to 183) | 7.9 (7.6 to 8.3) |
| All | 7.46 (7.40 to 7.72) | 181 (177 to 186) | 6.3 (6.3 to 6.4) |

That is 1.6 bytes a base. Unitigs at k=31 took 2.40 s before and 2.38 after. On a third seed the sum of peaks went from
9.7 GB to 6.5. After the changes of [sparser-minimizers.md](sparser-minimizers.md) and
[fresh-memory.md](fresh-memory.md) had been merged, one run gave 6.9. Before the dense tables, the guess alone saved
memory (9.9 to 7.9 GB, but 9.2 in the worst of six runs) and no time that could be told from the noise.

| 1,000 nodes, three runs | Wall s | Of which cleaning | Messages | Fullest node, MiB |
|---|---|---|---|---|
| Before | 67.2 (59.2 to 69.5) | 26.4 (23.9 to 27.1) | 20.4M | 68 to 72 |
| The guess and light exchanges | 47.3 (43.5 to 51.0) | 10.6 (9.8 to 11.6) | 8.6M | 76 to 80 |

Light exchanges pass through the first node, which is probably the one that grew. They were not run on separate hosts.

`thresh plan` now expects smaller kept shards from k=111 on. In five default runs of 25 to 40 Mb on fresh seeds, its
memory was 7 to 26% above what was used, and its disk 4 to 29% below: worst for `noisy` and `diploid`.

## What did not help

Cleaning is 1.45 s of the wall time but less of the CPU time, so I blamed the partitions of repeats. On a third seed,
three runs each, it took 1.44 to 1.45 s before any change here, and 1.51 to 1.57 s with what was kept.

- **Sharing a crowded partition's walks among threads** (commit `4c46960`): 1.47 to 1.56 s.
- **With that, mapping a crowded anchor only at its fifth question** (commit `9111acd`): 1.45 to 1.49 s. Alone, it
  changed nothing. At 1% of the job, the two did not pay for their code. Both tables above were measured with this one.
- **Comparing k-mers without a branch.** Compaction's share of the profile did not move.
- **Dense tables for keys of 16 bytes.** Counting at k=63 went from 0.99 to 0.95 s, but at k=31 from 0.60 to 0.64.

## What is left

- Any threshold above 2 is the valley of the spectrum, which one node's shards cannot place: at k=63 its two lowest
  counts differ by an eighth. So that round still keeps its solid k-mers while it counts.
- On 1,000 nodes the three scatters now take 15 s and the joins 7. The sorts before cleaning and before carrying are
  five full exchanges that no later step needs.
- Partitions of repeats are as large as before: at k=113 the greatest has 176,000 solid k-mers, and the mean 2,000. The
  host that peaked at 6.7 GB ([separate-hosts.md](separate-hosts.md)) was not measured again.
