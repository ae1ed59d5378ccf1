# Checking the promises from outside

**The program `checker/` is gone.** Its checks are now part of [the one harness](fewer-harnesses.md) for real processes.

**Problem.** The fault tests and the simulator were written by people who knew the code, and share its blind spots.
`checker/` was written from the promises and `--help`, and ran before its author had read any of `crates/`.

## What is promised, and how it is checked

| Promise | What the history must show |
|---|---|
| 1. Acknowledged means on two nodes, on two hosts | Between a batch's first offer and its acknowledgement, nodes of two hosts ran. Some faults stop all but one node or host. |
| 1. No saved batch is lost with any one node | After one host's disks are emptied, rolled back, corrupted or gone, the job finishes. Other content under an acknowledged name is refused. |
| 1. Second copies are restored | Two seconds after the team has settled, another host may be lost. |
| 2. Counts are exact, each read once | A closed stream's acknowledgements add up to its reads. The totals and the whole spectrum equal the checker's own count. Reads repeat, and so do whole batches. |
| 3. Lookups see every insert | A client asks from the first moment. Every answer is the final count, for singletons and absent k-mers too, and none comes before the streams have ended. At the end it asks for up to 100,000 distinct k-mers. |
| 4. Contigs are the reference's | Every `contigs.fa` seen, polling each 50 ms, has the reference's digest. The reference's unitigs hold each solid k-mer once, by the checker's count. |
| 5. Too much loss ends loudly | With two or more hosts' disks destroyed, or a client dead for good, either the right contigs appear or every node exits non-zero with an error. Exit 0 needs contigs. Nothing panics or hangs. |
| 5. Delayed, never degraded | After survivable faults the job publishes, restarted nodes rejoin, and none gives up. |

**Not masking a loss.** A client that resubmits repairs the very loss that we look for. So a closed stream is never
offered again, half of the schedules disturb no client, and the last stream trickles to keep the job in ingest while
disks that hold the others are destroyed. Resubmitting *altered* reads probes a batch without repairing it.

**Partitions.** On loopback every connection comes from 127.0.0.1, so no rule can tell the senders apart. Each node
gets a network namespace on a bridge instead, and nftables drops by source.

## Results

| | Seeds 0 to 199, on 172f7ad | Seeds 200 to 399, on eb2bdf1 |
|---|---|---|
| Schedules that kept every promise | 200 | 200 |
| Faults injected | 858 | 812 |
| Of those, crashes that cost disks survivably | 163 | 145 |
| Of those, partitions, two-way and one-way | 138 | 149 |
| Acknowledgements | 43,545 | 48,924 |
| K-mers looked up | 4.9 million | 5.3 million |
| Jobs that ended loudly, with no contigs | 32 | 29 |
| Wall time, 22 to 24 at once on a busy machine | 322 s | 289 s |

`checker/mutants/run` plants three bugs, and runs seeds 0 to 23 on each:

| Bug | Schedules that fail | Seen as |
|---|---|---|
| Acknowledging after one copy | 13 | Promise 1: acknowledged while one host ran |
| No de-duplication | 6 | Promise 2: 4,820 reads instead of 4,800 |
| An early barrier | 22 | Promise 3: a count of 6 for a k-mer that occurs 17 times |

## What it found

No broken promise. It found two rough edges, and was itself wrong three times.

- **Piping part of a stream to `submit --no-close` spoils the stream.** The end of the pipe makes a short or empty last
  batch, and the whole stream is then refused as other content. The checker's second client did this, and 6 of 80
  schedules stalled. Batch boundaries are only promised for equal content, so the client now dies with its pipe open.
- **A serving job that has published cannot always be resumed by the same command.** A node whose OUT is finished
  rejoins only if a leader answers. After all were killed, it refuses, and asks for another OUT or `--force`. The
  contigs are there and the refusal is loud, so the checker takes that advice, and demands that the node then rejoin.
  Demanding the same command failed 14 of 200. It [has since been made to work](two-councils.md).
- The checker read an earlier process's error as a later one's, and restarted nodes that had exited 0: 11 of 200.

**A wrong guess.** Faults were first drawn over 0.8 s after the last close, and none of 80 schedules hit link, join or
clean: at this size all phases pass in 10 to 300 ms. Delays are now drawn evenly by magnitude. In the 400 schedules,
serving jobs noticed 32 faults in scatter, 18 in count, 2 in link, 25 in join and 9 in clean, against 484 in ingest.
Aiming at one phase is left to the named fault tests.

**What it cannot see.** On one machine a killed process loses no unsynced write, so a missing sync passes; that takes
`record` on hosts whose power is cut. It does not delay, double or reorder packets, fill disks, or use input files.
