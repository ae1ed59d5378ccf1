# What 64 hosts wait for

**The problem.** On [64 hosts](sixty-four-hosts.md) the job took 0.71 of the time of `4f0f696`, where the aim is half. It sent 1.78 bytes a base for an aim of 1.5, and took 178 steps at 60 Mb for an aim of 170.
I began with the bytes and the steps. A trace of every step on those hosts then showed that two or three slow hosts cost more than either.

The traces are of `70df76ba`, one run each: `plant` at 2.56 Gb in 43.9 s, and at 16 Gb with 5x of long reads in 325 s. **Nothing below has been timed on separate hosts.**

## The slowest host

| Seconds | 2.56 Gb | 16 Gb |
|---|---|---|
| All steps after counting | 24.1 | 176 |
| The median host is busy | 8.9 | 83 |
| The busiest host of each step | 17.9 | 165 |
| The same without the two worst hosts, and without four | 15.2, 14.5 | 146, 135 |

Shares were set once, by the speed of counting. At 2.56 Gb, two hosts kept 88 and 96% of a share, and were then busy 1.8 to 2.5 times as long as the median one in cleaning and in the layout. Their CPU time was
only a tenth higher, so it was presumably their network or their neighbours. At 16 Gb one host turned slow only after cleaning.

**So the shares are now [revised](../crates/assembly/src/count/pace.rs) twice,** by each host's share over its time away from barriers. That is done before the graph is dealt out, and once the contigs are spelt.
Those are moments at which nothing is looked up by a hash. It costs two small steps, and none on one host. A host that is wrongly taken for slow costs the others a 64th of what it sheds, so the rule is as eager as that for counting.

Eight hosts of 4 cores were imitated on one quiet machine, with `plant` at 120 Mb. Release builds ran in turn, three times each, and all gave the same contigs.

| Seconds | Before | After |
|---|---|---|
| Undisturbed | 6.2, 5.9, 5.9 | 6.0, 6.0, 6.0 |
| Four busy loops on one host from linking on: anchoring to spelling | 3.4, 3.2, 3.1 | 2.5, 2.5, 2.5 |
| The whole of that job | 12.2, 11.9, 7.9 | 7.4, 7.3, 7.3 |

Undisturbed, those phases take 1.7 s. Two of the earlier build's runs spent 4 s outside all phases. I did not find out why, and do not count it as a gain.

**The trial before the scatter was blind with long reads.** It cut each host's first batches, and those of long reads are empty to it. At 16 Gb its times differed a hundredfold. It took shards from 28 hosts, most of them sound, and none from the
slowest, which finished counting 11 s after the mean host. It now leaves such lanes out.

## Steps

A small pass of cleaning took four steps: removals, the passages to one node, its offers, and the new kinds. Now one node gathers, computes and answers
[within a step](../crates/shuffle/src/lib.rs), so it takes two. The last rounds of labelling chains take one in the same way. That node also walks along a row of passages instead of doubling it, which took its greatest step from 18 to 8 ms of CPU time.

| `plant` at 60 Mb on 8 nodes | Before | After |
|---|---|---|
| Passes of cleaning | 22 | 18 |
| Labelling chains and scaffolds | 15 | 10 |
| The job | 178 | 169 |

At 2.56 Gb about 45 of the 80 steps of the passes are of small ones, at 14 ms each. So this should save some 30 steps there, and 0.4 s. Ten more steps span the organelles, which have a passage at nearly every base.

## Bytes: nothing was kept

I expected a quarter of the graph's and the layout's records to be zero bytes. All messages of one node were written to files, at 60 Mb on 8 nodes, where 312 MB are a byte a base.

| MB | As sent | Without zero bytes | LZ4, in blocks of 8 KiB | Zstandard, level 1 |
|---|---|---|---|---|
| The scatter | 160 | 160 | 151 | 148 |
| The index, questions, answers and recruits | 114 | 114 | 115 | 114 |
| The piles | 34.5 | 34.2 | 34.1 | 32.8 |
| The ends of unitigs | 14.8 | 11.6 | 12.8 | 10.5 |
| All | 438 | 421 | 415 | 398 |

The pairs' bulk is at its entropy, unless a rule changes. Dropping zeros would save 3% of a job's bytes, and less with the wider ids of a large genome. Zstandard saves 0.13 a base, or 1.2 s on 64 hosts, and took 4 CPU seconds a Gbase, or 1.7 s, to compress alone.
Sorting the marks of a batch for the code of Elias and Fano would save an estimated 0.02. **So 1.5 bytes are out of reach without [another first hop](sending-each-read-once.md).**

## A slow host at the start: not built

The three slowest hosts read for 6.0, 5.7 and 5.4 s, the fourth for 4.5, and the median one for 3.8. To end with the fourth, the slowest would have to send away a quarter of its 830 MB of gzip.
At the 140 MB a second of the bulk steps that takes 1.5 s, which is all that there is to gain, and its tunnel would take cores from its own reading meanwhile. Two of the three were the hosts that later held up the exchanges.

## Two hosts with many threads

One thread unpacked all that came over a link. A reader now [hands large frames to helpers](../crates/exchange/src/link.rs) if its node has at least four threads for each link. In the same runs,
two nodes of 16 threads took 9.1, 8.5 and 8.8 s instead of 11.0, 8.9 and 9.3, where eight nodes take 6.1. **I expected most of that gap to close, and the ranges still overlap.**
The one connection carries about 450 MB a second each way with or without helpers. Its two directions share one lock around TLS and the system calls, so a connection for each direction is what to try next.

## What is left, by the trace at 2.56 Gb

| | Seconds, at most |
|---|---|
| Copies of checkpoints, if they travelled during the steps that follow | 1.8 |
| The piles, in which a slow host has as many batches and buckets as any | 0.8 |
| A third revision of the shares, before cleaning | 0.3, and 2.5 at 16 Gb |
| The graph's CPU time, at its floor of 0.8 s a Gbase instead of 1.8. Its profile is flat, and it was not touched | 0.6 |
