# The steps after cleaning

The anchors are now [laid out once](one-layout.md), so the history of layouts that this entry describes is gone.

## The problem

On 240 hosts, all that follows cleaning took [41 s of 97](sixteen-gigabases.md), and the median host was busy for 17 of those. A trace of
each collective step, on `plant` at 80 Mb and 8 nodes, counted 210 steps, 1,820 MB and 30 CPU seconds in that part. The three layouts had
66 of the steps, 280 MB and 5 of the seconds. Yet the second pass of extension changes 6% of the paths, and the third under 1%.

## Making a layout from the one before

**The simple way changes the answer.** A later layout could keep the roles of the one before and go on threading, which takes one or two
rounds instead of four. I tried that in the reference (`ef26de4`), at 4 to 10 Mb and one seed for each row.

| Exact auNG, and cuts a Mb | Each layout from all anchors | Keeping the roles |
|---|---|---|
| `plant`, two seeds | 14,712, 5.4; 15,852, 4.3 | 14,794, 5.8; 15,827, 4.5 |
| `plant` at 15x | 4,176, 20.1 | 4,237, 21.2 |
| `plant` with reads of 75 bases | 6,174, 31.8 | 6,327, 32.1 |
| `plant` 1.5% heterozygous, two seeds | 7,392, **10.4**; 6,792, 16.7 | 7,125, **13.4**; 7,083, 15.5 |
| `wheat` at 40x and at 12x | 22,622, 0.2; 6,578, 9.5 | 22,622, 0.2; 6,682, 9.5 |

Five of the six `plant` samples got more cuts. That is little, but I did not find the cause, and an exact way saves the same bytes.

**The exact way** (`b01135e`) runs all rounds again, and sends only what differs from the same round of the layout before. An end keeps
the connections of all rounds, each with a bit for the rounds in which it holds. A bucket keeps the findings and notices of each round, and
sends one a second time to take it back (`history.rs`). An open end whose chain has not changed is not
extended again. The rules and the reference stayed as they were, and 500 random samples gave the reference's bytes. With shorter records,
the layouts now send 74 MB and take 2.9 CPU seconds. They have as many steps as before, but the later ones carry next to nothing.

## Publishing

- **Text goes to another host at two bits a base,** and the disk begins on each piece as it is written (`a5020de`).
- **One file through one host still took 11 s on 64 hosts.** I suspected the disk. But a virtual machine wrote 3 GB in 2 s the second time, and
  in 9 s the first: the cost was that of [fresh memory](fresh-memory.md) for the page cache. Dropping the written pages every 128 MB
  brought the first time down to 1.4 s, so the host that takes all the text now does that (`9f9c428`).
  In one run on 64 hosts, publishing one file then took 5.6 s and the job 39.3 s, which is 1.14 times as long as with `--parts`. It was 1.48.

## Smaller changes

| Change | Effect |
|---|---|
| A junction is sent as a hash when forks are sought, and a jump along a chain takes two words | 50 MB less at 80 Mb, and 9 reductions fewer |
| Fingerprints are computed side by side, and positions are read without branches | About one CPU second at 80 Mb |
| A thread holds arriving records back, and locks a bucket once for several | With messages of 2 KB, as on 240 hosts, the three packed shuffles and their work took 5.1 and 5.2 CPU seconds instead of 6.0 and 6.8. Nothing with few nodes |
| An index that does not fit in memory is sent each question for one pass, and not for all | `wheat` at 100 Mb in 800M takes 1.31 to 1.38 times the CPU time of no limit. It took 1.38 to 1.46 |

**What did not pay.** Compiling the packing of bits for BMI2 gained nothing that I could measure. I meant to drop the two reductions of each
round, but they are what lets most later exchanges be light or be skipped, so they stay.

## Phase by phase, on 64 hosts

`plant` with 1.67 Gbases on each host, and `--parts`. These are medians of three runs of each build, in turn on the same hosts. The later build, `42f767c`, has
the other changes of that day too, among them more work for the rules. Bytes are those of 32 nodes on one machine at 100 Mb, by the interface's counter.

| Phase | Seconds at `bb507ec` | Now | Bytes a base at `bb507ec` | Now |
|---|---|---|---|---|
| Merge alleles and anchor | 3.5 | 3.2 | 0.23 | 0.22 |
| Recruit | 2.0 | 1.7 | 0.19 | 0.17 |
| Extend | 5.9 | 4.4 | 0.17 | 0.10 |
| Spell and scaffold | 1.8 | 1.9 | 0.05 | 0.04 |
| Publish | 1.6 | 0.8 | 0.01 | 0.01 |
| **These phases** | **14.8** | **12.0** | **0.65** | **0.54** |
| The whole job | 39.0 | 34.4 | 1.63 | 1.54 |

**That is a fifth off, and the aim was a third.** The layouts had a greater share on 240 hosts, where none of this has been run. In the bulk steps a
host's cores are now busy, with its network taking about one of the four, and the slowest host takes 1.3 times as long as the median.

## A late loss

One of those 64 hosts was frozen late in a phase, once for each. The job then took 42.4 s (extending), 44.4 s (spelling) and 45.4 s (publishing),
and gave the same contigs. So **the worst moment costs 1.32 times, against an aim of 1.25.** On a faster set of hosts, a loss while publishing cost 8.5 s
of 24: 2.7 to notice the silence, 0.9 to restore copies, 1.8 for the alleles and the index, 0.9 for the passes and one layout, and 2.2 to spell and
publish again. A checkpoint of the finished sequences would only move the worst moment to the end of spelling, at 1.29, so I did not build it.

Nothing was measured at 500 Mb, neither a loss nor a limit on memory. At 100 Mb on 8 nodes of a busy machine, `plant` took 0.78 and 0.79 of the
CPU time of `8f81d83`. Wall times meant nothing there.
