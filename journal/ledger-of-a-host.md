# What one host of the full job does

**The problem.** A host of [the full job](second-stages-on-240-hosts.md) uses 87 CPU seconds itself, and its network takes 42 more for 5.1 GB. The aim is 1.3 bytes a base instead of 1.85.
A byte costs about 8 ns, so a way to save one must take less than that.

## The ledger

It is the median host of `spells-240-b`, which has 2.78 Gbases. Copies of checkpoints travel behind the work, and count where they fell. The floors are estimates: each base and each distinct question crosses once, and each kernel runs from the cache.

| Phase | MB sent | Bytes a base | Floor | Own CPU seconds | Floor | What the bytes are |
|---|---|---|---|---|---|---|
| Ingest and sample | 690 | 0.25 | 0.25 | 16.9 | 6.1 | The second copy |
| Piles | 310 | 0.11 | 0.02 | 6.1 | 1.4 | 3.4 marks a read, at 4 bytes |
| Scatter and count | 1,765 | 0.63 | 0.08 | 26.1 | 4.7 | Three records a read, each of which repeats 82 bases. Some are shards that move |
| Link, join, clean | 510 | 0.18 | 0.06 | 8.3 | 0.8 | Pieces, 40 bytes for each end, and the sorted graph |
| Index and anchor | 520 | 0.19 | 0.09 | 7.2 | 0.5 | 74 bits an entry, 34 a question and 58 an answer |
| Recruit | 565 | 0.20 | 0.06 | 4.0 | 0.3 | For each end, 15.5 mates of 44 bytes and 10 overhangs of 14 |
| Extend | 360 | 0.13 | 0.04 | 10.4 | 2.8 | Probes 90 MB, connections 90, reads for open ends 77, routes 51 |
| Spell and publish | 425 | 0.15 | 0.04 | 7.6 | 1.1 | The search for kept k-mers 113 MB, and the contigs four times |

On one machine, 16 hosts with `plant` at 32 Mb have nearly the same CPU time for each base in every large step. **The exception is the counting of marks, which takes three times as long in the full job.**
The profile is flat. The kernel has a quarter, of which fresh pages are a third. After the table's counter, the largest function is the consensus, with 3% of the job, and no block of that has over a tenth of it.

## What was changed

| Change | Gain by itself | For the full job, estimated |
|---|---|---|
| [A frame fits in one packet, and is written by the thread that fills it](packets.md) | On 60 hosts, 17% fewer packets and about 3% less CPU time | 4 CPU seconds |
| [Marks are counted in groups that fit in the cache](../crates/assembly/src/piles/counter.rs) | A bucket of 16 million takes 9.5 ns a mark instead of 21, in a copy of the two loops. One of 100,000 takes 9 either way | 1.3 CPU seconds, on four tasks that cannot move |
| [A record leaves out the empty bytes of its first and last word](../crates/shuffle/src/message.rs) | On 16 hosts, 1.641 bytes a base fell to 1.618 at 40x. An inbred at 13x went from 2.449 to 2.391, with the other changes of that hour | 120 MB, all of them late. Each record had a header of two bytes there already |

The contigs of those samples stayed the same, and so did those of `skew`, `hot` and `sorted`. Neither change moves a record to another node.

**A trap.** The first counter of groups read its lists twice, and took the levels back in the order of the first reading. A bucket that spills in between has another order.

**A wrong guess.** I expected the trimmed records to save twice as much on 16 hosts. There, a header had served a whole run of records.

## Sized up, and not built

The gains are for one host of the full job, and are calculated. A census of 325,000 ends gave the figures of the recruits.

| Idea | Would save | Against it |
|---|---|---|
| A mate as a reference to the anchor that it lies in | 70 MB | An anchor has 262 bases on average, so an end would fetch from two or three. That takes two steps. Only the bases of its k-mers are known to agree |
| No recruit that cannot change a decision | Under 40 MB | 7% are duplicates, but of other batches. A fifth of the mates are never placed, yet they are counted, and no sender can tell them |
| An overhang that shares its header with the mate | 15 MB | A second kind of record |
| Equal super-k-mers once, with a count | Next to nothing | A host has 0.17x of the genome. Satellites are combined already |
| An index by minimizers, which is sent runs of bases | 145 MB | Other fingerprints would collide, so the contigs would differ. Satellites would need a plan |
| Distances in as many bits as their anchor needs | 19 MB of entries, and 10 of answers | Unpacking would take half of that back |
| Reads for open ends as differences from the extension behind | 45 MB | Each must be aligned again, for a third of the gain |
| A bit for each anchor that says whether a contig ends near it | 35 MB of spanning pairs | A step |
| The place of the minimizer instead of shard and partition | 50 MB | The receiver would hash it again, for a third of the gain |
| Junctions as digests | 14 MB | Merging alleles needs their bases |
| The consensus tests 32 seeds without a branch | 0.3 CPU seconds | |

**Together these are 0.16 bytes a base.** So packing cannot reach 1.3. [Regrouping](regrouping-reads.md) takes off 0.24 more, but has not been shown to save time, and would need its hop to be the second copy too.
