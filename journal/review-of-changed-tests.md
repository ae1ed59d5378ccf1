# A review of changed tests, and of spilling

The reviewer wrote none of `4640ed9..d6e08db`, which is what is checked here.

## Are the tests as strict as before?

| Change | Verdict |
|---|---|
| A simulated node may give up once most voters have been down, one for 12 s (`6cd241f`) | The old test was wrong. A node that was away sees the same refused connections after a crash as after the end of its job, and must then exit within 15 s. The job must still finish |
| Its news of that may be 7 s old, not 3 s (`e0aa9ed`) | **Wider than needed, and replaced.** A voter does stay after it has given up, but the judge took the time of the exit, and so gave 4 s more to nodes that do not stay. It now takes the moment of giving up, with 3 s again. All regression seeds pass, and so do 2,100 fresh ones. Nothing in the system had to change |
| The two scenarios that bound this excuse (`dc47b4a`) | They can fail. In a build that ignores witnesses and waits 9 s, all 18 of their seeds do |
| At least the distinct questions are sent, not more than 160,000 (`cab723f`) | As strict. The test draws about 160,000 distinct ones, and the bound is now their exact number. The bound on bits fell from 39 to 35 |
| A congested job gets 60 s and the time for its bytes, not 600 s. An exit excuses a node only until it rejoins (`cbeb7f8`) | Stricter |
| The cells of a test of the pool are dropped before it must be empty | Right, since a value that was read back now stays. A new test shows that it gives way |
| The graph's toy table answers a question about another partition with an error, and does not panic | That is now the table's contract, and the result is still compared |

The other changes follow interfaces, move a test or add cases. No seed was taken out.

## Trying to break it

150 jobs of 40 to 480 Mb of reads ran on 1 to 11 nodes, with odd threads, batches of 300K to 8M, and 1 to 20 times the least memory.
In 55 a node was killed. All gave the reference's bytes, and none hung. Reading the changes to the pool, the sieve, the index and the blame
showed no wrong answer either. The wait in `77e6a4e` is gone again in `d088add`, so nothing waits for memory.

But `--memory` was exceeded, most of all with small batches. Each placed batch kept 19 KB of inserts outside the pool, and had write buffers of
its own for its replies. The inserts are now in the pool, and small batches ask together.

| Peak, at the least memory | Limit | `8f81d83` | `d6e08db` | Now |
|---|---|---|---|---|
| `motif`, 12 Mb, one node, batches of 300K | 86 MB | 124 | 156 | 71 |
| `wheat`, 2 Mb, one node, batches of 64K | 45 MB | | 91 | 39 |

## What remains

Both were seen on `motif` at 12 Mb, with one thread for each node and the least memory. The log warns of an excess that comes before publishing.

- With batches of 300K, a node that restores lost replicas took 1.2 to 1.7 times its limit (1.6 to 2.3 at `8f81d83`). Up to 64 small batches are
  on their way at once, and such a node had 43 threads. The likely cause is that each batch is written on a thread of its own.
- With the default batches, the fullest node took 1.01 to 1.03 times its share in 3 of 10 runs. The nodes together stayed below the limit.

## Later changes, each checked by someone who had not made it

| Change | Verdict |
|---|---|
| `1681ea0` judges a node at the moment when it gives up, and `3eba5df` injects faults up to the true end of spelling | Both are stricter than before |
| `7d64b55` gives simulated nodes 12 MiB more, as the allowance for the process rose by as much | As strict, since their pools are unchanged. `tests/memory.rs` follows the program's own minimum, and so allows 12 MiB more |
| `c68be44` adds an assembly's share to the least memory of the random schedules | As strict. It is again exactly what the program asks for |
| `811bf8e` replaces the lost nodes of a job that has lost most voters and most of its team | The old rule demanded what is not promised. The new one applies only there, and demands the result |
