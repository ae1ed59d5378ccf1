# Showing where the time went

**The problem.** The table of [the full job](full-job.md) took a patched build, a sampler on each host, 240 logs and a script that set their clocks. So it was made once,
and a user whose job was slow could not tell which host to complain of.

**What there is now.** Each node notes nine running totals at the end of each step. They go to rank 0 with the loads, in the step that carried those already, and become
[`timing`](../docs/results.md#where-the-time-went) in `run.json` and three cards in the report. `--steps` writes the rows themselves, and `bench/run steps` prints the tables.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to read the counters | At the end of each step, and the processor's clock also around each wait at a barrier | A sampler every 50 ms, as for the first trace. Most steps are shorter than that, and its samples would have to be sent too. The price: within a step, use is taken to be even before the barrier, and even at it |
| Stolen time, the disk and other programs | `/proc/stat`, for the cores that the node may run on | It is slow on machines with many interrupts, so a reading is left out until 400 times its own cost has passed. Its 10 ms ticks say nothing of one short step, so differences stay signed until they are summed |
| The network's own CPU time | What the median host spends outside thresh for each byte, in the step that moves bytes fastest | Counting all time outside thresh would call a noisy neighbour "sending". Counting only interrupts would miss a tunnel that is a program, which on the borrowed hosts is 52 of 134 CPU seconds |
| The clocks | The median difference between a node's ends of the steps and rank 0's | Wall clocks differed by up to 27 ms, which is a whole small step |
| The name of a step | The file and line of its caller, by `#[track_caller]` | Names given by hand would go stale, and there are about 90 places |
| A job that waits for days | After 128 steps from one place, only every second is recorded, then every fourth. Records are running totals, so no time is lost | Thinning by the step's number would make the assembly coarse after a long wait for a stream |
| The rows of each step and node | `steps.tsv`, only on request and only in rank 0's OUT | In `run.json` they would be 6 MB on 240 hosts, and under `--parts` that file is sent to every host |

## What it costs

Reading `/proc/stat` takes at most 0.25% of a node's time, by its rule. Summing up 255 steps takes rank 0 12 ms of processor time for 240 nodes and 53 ms for 1,000, and `steps.tsv` another 32 and 123 (single runs on made-up figures).
`run.json` grows by 90 kB, whatever the number of nodes. Whole jobs were not timed with and without it, since their spread is greater than all this.

## Limits

- The figures are gathered before the results are put in place, so the last few steps are missing.
- The link's speed is the best that the job itself reached, so a job that never fills its links overstates their part of the limit.
- Where several "hosts" share the same cores, as in tests on one machine, each sees the others as other programs. Pin each to its own cores.
