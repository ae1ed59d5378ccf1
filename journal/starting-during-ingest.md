# Starting during the tail of ingest

**The problem.** In [the two traced runs](where-the-time-went.md) of the full job, half of the hosts had read their files after 5.7 and 6.6 s, and nine tenths after 7.2 and 8.2. The last needed 13.6 s in both.
Other tenants had stolen about half of its CPU. Each host has files of its own, so nobody else could read them.

## The choices

These are modelled on the traces, as seconds gained in the runs of 93 and 105 s. The search for overlaps is left out of all.

| Design | Alone | With shared scans and copies behind the work | Why, or why not |
|---|---|---|---|
| Find the sample and the marks of each batch while idle | 2.0, 1.3 | 0.3, 0.0 | It needs no guess, but these steps are bound by sending and by their own tails |
| That, and cut the batches at a guessed k | 4.2, 5.4 | 2.7, 0.0 | The links stay idle, and the scatter is then bound by them |
| Send compressed input to idle hosts | 1.3, 2.9 | 1.3, 2.9 | It is twice the bytes of the replicas, and a stolen host is slow at sending too |
| Send the marks, cut, and send the first wave | 9.6, 8.9 | 8.0, 6.0 | Marks name their batches, which have no numbers yet, so the piles would change too. This model charges the late readers nothing, and lets all links run at 300 MB/s |
| **Scatter whole batches at a guessed k** | 5.7, 7.1 | 4.8, 2.1 | One step fills all the idle time. It is charged 200 MB/s, 0.8 s of guessing, and the slow host's share of the receiving |

The last was built, in [`late_readers.rs`](../crates/cluster/src/job/ingest/late_readers.rs) and [`early.rs`](../crates/assembly/src/count/early.rs). Its bins need no numbers for the batches, since a step that ends has delivered
each message once, and one that does not is dropped whole. The first round takes them over as inboxes that lack some batches, which is what it does after a fault anyway.
So nothing is counted before ingest's checks have passed and the exact sample has chosen k, and the counts must still add up to the k-mers of the reads.

## Guessing k

A step of 2 in k is about 6% of depth, so a guess from four fifths of the reads has little room. Each trial had ten hosts, of which two were stopped for six sevenths of the time. The genomes were `plant` and `wheat` of 4 Mb, at 13x to 47x.

| Guess | Right at 26x to 47x | At 13x to 22x |
|---|---|---|
| Choose from the part, with its depth scaled | 7 of 9 | 1 of 6. The others were off by 2, and one by 4 |
| **Choose from [the spectrum that Robbins' formula foresees](../crates/assembly/src/count/extrapolation.rs)** | 9 of 10 | 0 of 6. `wheat` was off by 2, and `plant` by 6 to 8 |

So few trials hardly tell the two apart. The second was kept since it needs no change of the rules. **Thin samples gain nothing so far.** The likely cause for `plant` is that its duplicates lie within a lane, so
errors that are seen twice do not grow as the formula has them, and `thinner_tenths` then takes its other branch (a guess). Sampling the late readers' batches at their partners would leave less to foresee.

A wrong guess costs the CPU time of hosts that were idle, and the slow hosts' receiving.

## Where others can read the files

On a shared filesystem the late reader stops instead, and the team reads the rest in slices, as it would after a fault. That inflates its lane again from the start, and twice, so it costs up to as long as the reading so far.
It is therefore done only if a reader would need that long again.

## Copies

A reader used to wait whenever 3 MB for each thread were on their way to its partners. Batches now wait in a queue of up to 16 times that, and get their partner when their turn comes.

| Other option | Why not |
|---|---|
| Leave a slow partner's copies to be restored behind the assembly | A host with files of its own that was lost meanwhile would stop the job for good. Now every batch has its two copies when ingest ends, as before |

## On one machine

Each of 32 cores was a host with its own lane of `plant` at 200 Mb, and lost what other tenants had taken from one of the 240 hosts. The runs were in turn, with three draws of those hosts, and all contigs of a build had one checksum.

| Seconds | `b3066c12` | `aac56173` |
|---|---|---|
| Unsteady job | 32.7, 28.8, 28.9 | 30.9, 27.8, 26.3 |
| Its ingest | 7.8, 7.0, 5.6 | 9.1, 8.4, 5.3 |
| Its scatter and count | 7.9, 7.9, 6.8 | 4.6, 4.8, 5.3 |
| Batches sent early | | 94%, 87%, 32% |
| Calm job | 18.3, 18.5, 18.2 | 18.2, 18.0, 17.8 |

That is 1.0 to 2.6 s, or 6% on average. The guess was right each time, and no calm job began early. **The slowest readers took 1.3 s longer** where most was sent early, which is more than the model charges: their shares may still be too large, or cores of one machine may slow each other (both guesses).

**A worse series.** In [later runs at 250 Mb](shared-scans.md#what-each-part-gains), the early scatter did most of the work in only 2 of 12, and was then worth 1.7 s. Ingest took 3.9 to 5.2 s, against 3.3 to 3.9 in a build without it.
Whether k was guessed wrong there, or the tails were too short, was not recorded. So the gain on one machine is not established. The first thing to try is to sample the late readers' batches at their partners.

The queue of copies was not timed by itself, nor was taking over shared files. Neither has run on real hosts.

## Many small files

Uncompressed mates were always read in slices, a few lanes in each superstep, and each superstep planned over all lanes. A file is now read whole if each thread has the text of four such.
With 16,000 files on three nodes, ingest fell from 49 s to 6, in single runs on a busy machine. Another 13 s pass before any node starts, in system calls that open each file about eleven times.

## All reads on one host

That host inflates everything, and sends 0.25 bytes a base. To lend its gzip to the others would spare it nine tenths of the CPU time, but take 0.57 bytes a base.
At the traced hosts' 300 MB/s that is 0.5 Gbases a second, where their four cores read 0.7. So it pays only for a host with few cores and a fast link.

It has since been [built](../crates/slices/src/lending.rs), and the team measures which is the case. It begins by lending, and stops for good once the time of the sending has exceeded what
the seeing hosts would have needed alone. A wrong beginning costs two supersteps. Reading ranges from afar was the other option, but a reader needs several round trips to find the ends of its slice.

Eight hosts of 0.15 cores had eight lanes of 60 Mb on the first, on a busy machine with no limit on the links. Ingest took 29 s for 79, and the job 132 s for 180, with the same contigs.
Those are single runs, the later one before the team could stop lending. It has not run on real hosts. Other codecs and uncompressed files are read where they lie.
