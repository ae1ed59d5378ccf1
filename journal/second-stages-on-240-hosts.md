# The second stages against the tail, on 240 hosts

**The question.** With copies at leisure and work that moves away from slow spells, how long does the full job take beside `a0476b4d`?

Two of the 240 hosts could not be reached, so the job ran on 238, without their shares of the reads. Other tenants stole less than [last time](first-stages-on-240-hosts.md): 4% of the median host's time, and up to 36%.
The sample is `plant` at 16 Gb and 39.7x, with seed 27028. The runs of `8ab4b1af` are `spells-240-*` in `bench/results`, and gave the same contigs. The first began late, which its time leaves out.

| In this order | Seconds | Limit | Half done | 90% | Tail | Steps | CPU seconds | Bytes a base |
|---|---|---|---|---|---|---|---|---|
| `8ab4b1af` | 86.4 | 32.5 | 38.5 | 51.4 | 25.1 | 183 | 21,250 | 1.84 |
| `a0476b4d` | 91.5 | | | | | | 20,580 | 1.85 |
| `8ab4b1af` | 80.7 | 32.3 | 35.7 | 48.0 | 22.3 | 183 | 20,640 | 1.85 |

**That is 0.91 of the release's time, where 0.6 is asked for, and 2.5 times the limit.** The release wrote two more contigs, with the same N50. This is the second run:

| Phase | Steps | Seconds | Half done | 90% | Last | Computing | Sending | Disk | Stolen | Idle | Barrier | The old build |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start, ingest | 16 | 14.3 | 8.5 | 12.8 | 13.7 | 39% | 26% | 0% | 14% | 3% | 19% | 21.8 |
| Sample, pile | 7 | 4.9 | 2.9 | 3.6 | 4.7 | 49% | 23% | 0% | 14% | 0% | 15% | 6.4 |
| Scatter | 3 | 10.7 | 10.4 | 10.5 | 10.6 | 50% | 37% | 0% | 10% | 2% | 0% | 13.7 |
| Count | 1 | 3.9 | 0.8 | 1.5 | 3.8 | 23% | 11% | 0% | 20% | 4% | 43% | 2.7 |
| Link | 2 | 1.4 | 0.8 | 1.0 | 1.3 | 44% | 25% | 0% | 15% | 0% | 17% | 1.4 |
| Join | 8 | 2.2 | 0.4 | 0.9 | 1.8 | 30% | 15% | 0% | 16% | 0% | 39% | 1.7 |
| Clean | 54 | 8.1 | 1.3 | 2.7 | 6.2 | 31% | 19% | 0% | 18% | 0% | 31% | 10.9 |
| Index | 3 | 3.4 | 1.0 | 1.3 | 2.2 | 40% | 33% | 0% | 17% | 0% | 9% | |
| Anchor | 7 | 3.5 | 1.6 | 2.0 | 3.2 | 46% | 23% | 0% | 14% | 0% | 17% | 5.6, with the index |
| Recruit | 1 | 6.6 | 2.5 | 3.0 | 4.5 | 30% | 42% | 0% | 14% | 0% | 14% | 4.1 |
| Extend | 40 | 11.4 | 3.0 | 4.7 | 10.5 | 43% | 13% | 0% | 17% | 0% | 26% | 10.7 |
| Spell | 32 | 7.0 | 1.7 | 2.9 | 5.8 | 35% | 17% | 0% | 17% | 0% | 31% | 9.0 |
| Publish | 9 | 2.5 | 0.8 | 1.1 | 2.2 | 42% | 14% | 0% | 18% | 0% | 25% | 2.3 |
| **All** | **183** | **79.8** | **35.7** | **48.0** | **70.3** | **42%** | **26%** | **0%** | **15%** | **0%** | **18%** | |

The last host was still in the step before for 8.6 s of the tail, was stolen from for 8.5, used more CPU time for 2.7, and waited for 2.5. Another 9.4 s passed after the last had arrived.

## What stands in the way

- **Ingest and the scatter gained 12 s, and all that follows them gained nothing.** From counting on, the new build took 50 s and the old one 48.
- **Recruiting got 2.5 s slower, in both runs.** In this one 2.1 s passed after the last arrival. Copies at leisure, or the shares of the graph, are the first suspects.
- **Index and anchor got 1.3 s slower,** of which 1.2 are the wait for the graph's copies.
- **The last of counting waited for 2.5 s,** and was neither stolen from nor busy. It was probably handing shards over.
- The early scatter sent only a sixth of the batches. It had sent over two thirds before it heeded slow spells.
- This sample needs 39 steps for the passes of cleaning, where the last needed 25.
- The CPU time and the bytes are the release's. The median host alone works for 36 s, so 45 s cannot be reached without less work.
