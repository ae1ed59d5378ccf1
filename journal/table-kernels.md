# Where the table's time goes

**Above k=32, k-mers are no longer counted one by one,** but [in runs](default-speed.md#what-was-kept) and [in rounds](paced-waves.md#counting), and they are compacted [in stretches](counting-in-stretches.md).

## How it was measured

The yardstick's `wheat` at 100 Mb, 8 owners, CPU time summed over 4 threads. The machine was shared, and the same binary
varied by half. So besides the range I give the *quiet* time: the whole job at the pace of its fastest tenth of batches
or shards (the tenth percentile). Totals at k=31 equal KMC's. `crates/table/examples/measure` runs the same steps.

| k=31, 3.2 billion k-mers | Bare counter | First vectorised version | Now | Quiet | Quiet, ns a k-mer |
|---|---|---|---|---|---|
| Cut and sort by shard | 18 s | 16.7 s | 7.1 to 11.5 s | 6.0 to 6.9 s | 2.0 |
| Count | 21 s | 23 to 28 s | 7.7 to 12.9 s | 7.1 to 8.3 s | 2.3 |
| Pile | | | 2.3 to 13 s | | |
| Cut, for one shard in 16 | | 5.1 s | 4.1 s | 3.6 s | 1.1 |

| Quiet times | Cut | Count | Inserts |
|---|---|---|---|
| `skew`, k=31 | 7.4 to 8.3 s | 5.6 to 6.4 s | 0.66 billion |
| `wheat`, k=31 | 6.0 to 6.9 s | 7.1 to 8.3 s | 0.81 billion |
| `wheat`, k=63 | 4.6 to 5.1 s | 12.0 to 12.9 s | 1.20 billion |
| `wheat`, k=127 | 3.6 s | 11.5 to 13.0 s | 0.56 billion |
| `wheat`, k=31, AVX2 | 8.5 s | 7.4 s | |
| `wheat`, k=31, no more than SSE2 | 25.4 s | 7.9 s | |
| `wheat`, k=31, 1,000 owners | 9.0 s | 6.5 s | |

Counting is slower at k=63 because more super-k-mers are cut short by the end of a read, so fewer are equal.

Piling is one copy and the kernel's clearing of fresh pages. On this virtual machine huge pages cost 0.14 s a GB if the
guest has used them lately and 1.5 s or more if the host must find them; small pages cost 0.43 s at best.

## What helped

- **Sizing the k-mer table for each partition, and staging inserts behind prefetches.** At first one giant partition left
  the table huge for all that followed. With the giant split as well, counting fell from 23 s to 12.
- **One path for a hit and a first sighting.** Two inserts of k-mers in five are new, which no predictor can learn.
- **Equal super-k-mers are found in the whole shard at once,** so only the distinct ones are sorted by partition.
- **The strand comes with the minimizer,** as the lowest bit of its rank. Comparing the two spellings of a record compiled
  to a branch that failed half the time. With that, and four shifted copies of the block so that a record is one load,
  writing records fell from 5.0 s to 2.5.
- **Finding runs on a grid.** With consecutive positions in consecutive lanes, AVX2 spent its time moving lanes. Now a lane
  is a column of sixteen positions, the least of a window costs three comparisons, and only the changes are hashed. On
  an EPYC that kernel fell from 9.5% of the job's CPU time to 7.4%, and nothing is written by hand for AVX2 any more.
  The tables above are older than this.

## What did not

- **Leaving it all to the compiler.** With constant shifts it simplified some lanes and then shuffled the rest together.
  Hiding the constants fixed that, and AVX2 uses the result. AVX-512 by hand is a further third faster at rescanning.
- **A sparse table of numbers in front of dense entries** (commit `e0d5e8b`), run side by side with the one kept. Quiet
  times were 8.0 and 8.0 s against 7.1 and 8.0 at k=31, 12.2 and 14.1 against 12.7 twice at k=63, and 10.3 against 11.5
  at k=127. The second dependent load costs what the smaller footprint saves, except for the longest k-mers. The main job
  is k=31, so it went. It came back for long keys: see [default-assembly.md](default-assembly.md).
- **A fresh table of hot records for each batch.** Unmapping it interrupts every other thread: cutting took 65 s.
- **Larger or smaller partitions, and sparser tables:** within the noise.

## Not tried

At k of 63 and more, most inserts repeat the k-mers of a longer record. Finding a record's first k-mer and then comparing
bases would skip them.
