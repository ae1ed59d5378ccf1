# Tidying after the product had grown by half

**The problem.** The code had been written for speed and scale, by several hands. Three readers who had written none of it went through the crates, and acted on what they found.
No byte of the output changed, and 64 hosts took as long afterwards (26.4 s) as before (25.0 to 29.5).

## What only `--unitigs` or a benchmark used

| Mechanism | Verdict |
|---|---|
| Copies of counted shards | Removed (`5f9c0e1`). They served only a loss after counting under `--unitigs`, whose worst cost [was 1.19 with them and 1.36 without](recovery.md). That was not measured again |
| Seven `--without` switches, and four suites that used them | Removed. The table's tests still turn its remedies off, and a hidden `--relay` lets two tests force two hops |
| The guess of the threshold | Kept. Its 20 lines save a fifth of the memory |
| A second way of inflating gzip in parallel | Kept. The default command uses it when a node has four threads for a file, and takes 2 s in place of 3.3 |
| The assumption of 150 bases in the size of a shard | Kept, and its error is stated. It sizes only buffers |

## The structure

- **A step takes what it needs.** 48 signatures and fields took the whole `EpochContext`, and now only the job's driver does. That added 370 lines.
- **No files import each other in a circle.** There were circles in twelve crates, some of them hidden by re-exports.
- **The specification in `rules`** was checked sentence by sentence against the reference. It had no wrong algorithm, but left out or overstated a dozen things.
- **The code did not shrink.** Files that held two ideas were split, and their new headers cancelled what was removed.

## What the reading found besides

- A node that had been cut off and then became the leader kept an old figure for the time without progress, so the next fault could end the job early (`8defab1`).
- An evaluation could overlook a good checkpoint of its assembly, because a node remembered the key of a failed one (`8b213fa`).

`pool`, `simulate`, `files` and `transport` were read only in part. Four public functions that only tests call were left.
