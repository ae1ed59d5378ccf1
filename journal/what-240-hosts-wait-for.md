# What 240 hosts wait for

**The problem.** [The full job](sixteen-gigabases-again.md) takes 78 s where the aim is 60. The table ranks the steps of its traced run. The floor is the greater of the median host's bytes at 116 MB/s and its busy time.
That rate includes the tail of slow hosts. The median host recruited at over 250 MB/s.

| Seconds | Taken | Floor | What held it up |
|---|---|---|---|
| Ingest | 15.6 | 6.7 | The ten latest hosts were two slow ones and exactly their eight partners on the ring |
| The layout and the later extensions, 51 steps | 7.5 | 2.5 | A host that turned slow just after the graph had been dealt out |
| Three large checkpoints, each with the step after it | 6.1 | 3.5 | In two, one host ended the checkpoint 0.7 and 2 s after the rest |
| Passes of cleaning, 69 steps | 2.6 | 0.4 | Latency |
| Piles | 4.7 | 3.0 | Slow hosts had as many batches as any |
| Recruiting | 6.6 | 4.8 | One host. The next took 3.2 s |
| Delivering the parts, and the step after it | 2.2 | 0.6 | One host |
| Scatter and count | 12.9 | 14.6 | Its bytes |

So about half of this excess lies where a host talks only to its four partners. The shares of the hashes spare a slow host nothing there.

## What was kept

**None of it changes the bytes or the number of steps.** The last column holds estimates.

| Change | Evidence | Expected on 240 hosts |
|---|---|---|
| [A partner that is behind](../crates/cluster/src/job/ingest/slow_partners.rs) loses its turns for replicas | The table below | 1 to 4 s |
| Connections to partners keep [the kernel's send buffers](../crates/transport/src/socket/send_buffer.rs) | A guess. Every connection had a 239th of 64 MB. The slowest host sent 45 MB/s over four in ingest, and 120 MB/s over all in the scatter. On 64 hosts, with four times the buffer, the last reader takes 1.4 times as long as the median one, and on 240 it takes 1.8 to 2.5 times | Unknown |
| A partner with a small share gets no copies of checkpoints or parts | The host that was 2 s late had half a share. Not timed | 0 to 2 s |
| Idle hosts take over batches in the first exchange of the piles | A host with 40% of the others' network sent 38 MB instead of 43, and the piles took 0.97 s instead of 1.01, once. It still receives its full share | 0.5 s |
| Four buckets of marks for four threads, instead of five | Not timed | 0.2 s |
| The rate of errors is found without a sum over the spectrum for each candidate | Every host spent 0.16 s there on one thread. On 64 hosts that fell from 37 ms to 3 | 0.2 s |

Five hosts were imitated in network namespaces, each with 2 Gbases of gzip and one cap for both directions together: 700 Mbit/s, and 280 for the slow one. The machine was heavily loaded.

| Ingest, seconds | |
|---|---|
| Partners take turns | 29.1, 28.9, 28.8 |
| One that is behind loses that turn | 29.8 |
| One that has been behind 16 times loses the later turns too (kept) | 28.5, 26.5, 24.6 |

**A wrong guess.** I expected the second row to gain. It frees the partners, but they still send the slow host all that it can take, and that host is the last. Even in the third row it got 340 of its 480 MB, since it is seldom behind when the
others offer little more than it takes. With none, the phase would take about 15 s. A quicker verdict is what to try next, for instance by the time that acknowledgements take. Two further runs, of the first and the second row, gave no figure, and were not looked into.

## On 64 hosts

**The question.** One machine has no slow hosts but those that we make. What do these changes gain with real ones?

`plant` at 2.56 Gb ran on virtual hosts of 4 cores, with the two builds in turn, twice each. All runs had one checksum and sent 1.77 bytes a base.

| Seconds | Before | With all six changes |
|---|---|---|
| The job | 29.8, 31.8 | 26.0, 28.9 |
| Ingest | 6.3, 7.5 | 6.0, 5.4 |
| Piles | 2.0, 1.8 | 1.7, 1.7 |
| Cleaning, with two checkpoints | 3.5, 3.7 | 2.6, 3.3 |
| Scatter and count, which did not change | 5.8, 5.8 | 5.6, 6.0 |

That is a tenth less, but runs of one build differ by as much, and the changes were not timed apart. **The aim of 23 s is missed.** The last reader was sent about 280 MB of copies instead of 400, and no host saved over 6% more than before.
In the traced runs the first exchange of the piles took 0.88 s instead of 1.23.

## What was sized up and not built

- **Shards by the speed in the piles, instead of the trial.** Replayed on the CPU times of seven real runs, the best rule changed the busiest host's load by between 10% less and 7% more.
- **Tighter guesses of the volume,** so that 21 more exchanges are relayed. In the rounds of gluing, a direct exchange of 1.2 MB a host took 55 ms, and a relayed one of half that 52.
- **Fewer bytes.** The shard's byte in a record is an estimated 3.5% of the scatter, and the limit of 63 k-mers 1.3%. So 1.5 bytes a base still need [another first hop](sending-each-read-once.md).
- **Copies of checkpoints behind the steps that follow.** That is the largest gain left, at up to 4 s. A checkpoint would then be safe only some time after its step.

## A thousand nodes

I expected costs that grow with the square of the team. A profile of 1,000 nodes at 30 Mb is flat instead. The kernel has 46% of the samples, and clearing fresh pages alone 12%. Handshakes lead the start. The only quadratic work
among the first fifty symbols is the combining of checksums, with 0.5%. Of 22 s in steps on a loaded machine, 17 exchanges that are not light took 9.4 s, 97 light ones 7.2 and 45 reductions 5.9. Nothing was changed for it, and the aim of 3.5 stays missed.
