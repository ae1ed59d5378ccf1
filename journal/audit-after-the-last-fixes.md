# The promises, checked again with the last batch of fixes

An independent tester ran the checker on a build of `be595aab` with overflow checks, on 1,029 fresh seeds from 600000. No schedule lost an acknowledged read, or gave a wrong count, lookup or assembly. Five had a breach.

| Promise | Schedules | What happened |
|---|---|---|
| P19 | 2 | A host with several nodes lost its large packets, and the job failed. That [has been mended since](bugs/host-of-two-nodes-that-loses-large-packets-fails-the-job.md). |
| P27 | 1 | A node that was cut off exited with 75, which [is known](bugs/cut-off-node-asks-for-a-retry-that-cannot-work.md). |
| P19, P31 | 2 | The harness cut off every host, or put an old disk back after the job had succeeded. |

Eighty more schedules with `--parts` held, and a count above 2^32 was exact. The checker reaches P10, P18, P25, P33 to P37, P39 and P40 only in part, and racks not at all.
It compares the contigs with the reference's, so it does not see the errors that both share.

Small fixes followed, to the choice of kept reads for `evaluate` and to `stop` before a job has begun. Another independent tester then ran 450 seeds from 700000 on `2f2bd7fa`, and one had a breach, the open one of P19.
Only `samples.rs` and its caller have changed since.

## Other checks of that build

- **The simulator** ran 50,000 fresh seeds from 13000000, and four failed. One is the bug of P27, and [the others](bugs/rare-seeds-of-the-simulator-still-fail.md) are open too. None gave a wrong result.
- **The reviewers' scripts.** Of the 124, nine were adapted to job names or to new refusals, and 120 held. The five on scale ran on `2f2bd7fa`. The others are
  [the long contig](bugs/long-contig-exceeds-memory.md), lookups without the first of two hosts, and two sentences that the guide has corrected. In the fourth, a resumed local job exited with 1 although its client had succeeded.
  That was under heavy load, its log was not kept, and 99 more runs did not repeat it.
- **The README's tables of quality** gave the same figures as before.
- **`plant` at 100 Mb** gave the reference's contigs, alternates, scaffolds and tables on 3 and 49 nodes, and on 8 with one killed. So it did at `2f2bd7fa`, and there on 1,000 nodes too.

`scripts/test` has not been run ten times in a row on 8 cores.

As before, testers who read the code found far more than the schedules did, and nearly every batch of fixes drew new finds. So more bugs are likely, above all in resuming after several faults, in the choice of kept reads, and in the estimates of unusual genomes.
