# The bytes that go to and from the disk

## The problem

On one machine the disk is the limit. A wheat accession at 13x in 64 GB moved 6.5 bytes for each base of its reads, which is 48 minutes at 500 MB/s, beside 4 of processor time.
With a third of that memory it moved 14.4. The aims were 4 and 7, and better 3 and 5.

The job is inbred `plant` at 100 Mb and 13x (1.35 Gbases, seed 11), on one node of two threads. `--memory 455M` and `197M` are 0.3 and 0.1 GB for each Gbase, beyond the
node's fixed 68M. Bytes are those that the process reads and writes, less its input. They vary by about 1% between runs. Every run had the contigs, alternates and scaffolds of `a0476b4d`.

## The ledger

Totals by phase hid what mattered, so each container now remembers where it was made, and `bench/spills` makes a table of a trace. These are bytes a base, written and read together.

| Data | 455M, `a0476b4d` | Now | 197M, `a0476b4d` | Now | Floor at 455M, estimated |
|---|---|---|---|---|---|
| Saved reads, checkpoints and results | 1.96 | 1.95 | 2.26 | 2.15 | 1.7 |
| Super-k-mers | 0.94 | 0.27 | 1.31 | 0.62 | 0.1 |
| Fragments, gluing, and the stores of cleaning | 0.11 | 0.07 | 0.86 | 0.67 | 0 |
| Junction tables | 0 | 0 | 1.72 | 0 | 0 |
| The index | 1.88 | 0.06 | 2.22 | 0.19 | 0 |
| Questions, answers and positions of the reads | 0.19 | 0.12 | 0.78 | 0.47 | 0 |
| Recruited reads | 1.21 | 1.04 | 1.33 | 1.33 | 0.5 |
| Extensions, connections and anchors | 0 | 0 | 2.58 | 1.18 | 0 |
| All else | 0.25 | 0.08 | 1.37 | 1.00 | 0 |
| **All** | **6.54** | **3.59** | **14.43** | **7.61** | **2.3** |

So the first aim is met, and the second is missed. Of the first row, 0.25 is a pass that only a small job takes, when it [looks closely](knowing-a-source-by-its-reads.md) for shared reads.

## What each change gains

| Change | Commit | 455M | 197M |
|---|---|---|---|
| As it was | `a0476b4d` | 6.54 | 14.43 |
| The index stays in its messages | `03558b28` | −1.16 | −1.5 |
| Junction tables and the lists of the ends are packed | `f1ae8c4d` | −0.55 | −3.9 |
| Super-k-mers are written as differences | `dfd778f0` | −0.66 | −0.69 |
| Entries are sent afresh through a filter | `492eb68a` | −0.32 | −0.53 |
| Positions are packed | `70512a06` | −0.26 | −0.18 |
| The table of the walks may go once they have ended | `aa6cc68c` | 0 | −0.3 in cleaning, but see below |

The second and third were measured in one run, and so were the fourth and fifth. Their gains are told apart by the rows of the ledger, so the room that one leaves counts for the other.

**The index** travelled in 8 bytes an entry, was staged in 16, and took 19 in tables that five lookups read. Its messages now stay as they came, in a stream for each of a few parts. A lookup makes
a Bloom filter of one part's questions, and tables of only the entries that pass. A position is now one number that grows along its anchor, and is sent as a difference, so an entry takes 7.2 bytes in 4 parts and 7.8 in 11.
Sorting the keys would save 24 bits of each, and lose 36 of its position.

**The anchors take a third of the room of even that.** So where every node can hold a filter of all questions, at a byte each, no index is kept: the anchors are hashed again, and what passes is sent.
That holds for every lookup of one node. A larger team keeps the packed entries for the reads and the first pass, and drops them at the first lookup that is small enough. Reading only the pages that a late lookup needs
cannot work, since the smallest has several questions for each.

**A cell may have a packed form,** which it takes while the pool is spilling. An end in a junction table takes 36 bytes with its slot, and about 15 when each column of 16 bits has only the width that its block of 32 needs. The tables then fit.
The lists of the ends lose their index of 8 bytes an end, and the lists that have been replaced: 87 MB become 66, and 69 become 43. If the packed form has to go to disk, it stays there, and an update keeps only what has changed. So the extensions
are written once, where they were written six times. They are still read 16 times.

**Super-k-mers** of one place share a foreign end. The longest is written as it is, and each other takes a byte, and two for each base in which it differs. That needs several reads of a place at once, so the pool
keeps only plain records, and the code goes straight to disk. Bins are coded in turn when the pool is nearly full, so each has twice its share of it by then. The code takes 0.3 of the records at 455M, and 0.46 at 197M.
Counting in three passes would have saved 0.4 at 455M and nothing at 197M, since each pass reads 0.25.

## On a capped disk

The state was on a loop device whose reads and writes were each capped at 31 MB/s, which is 500 MB/s for 32 cores. It was mounted with `sync`, and the job had a cgroup of 455M, so the page cache could not help.
These are single runs on a busy machine, and the new builds had assertions.

| | Seconds | The device read, wrote | Ingest | Sample | Scatter, count | Graph | Anchor | Recruit | Extend | Spell, publish | Times ten, in minutes |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `a0476b4d` | 289 | 4.85, 2.11 | 20 | 11 | 46 | 9 | 54 | 14 | 104 | 23 | 48 |
| `70512a06` | 198 | 2.71, 1.21 | 28 | 12 | 47 | 9 | 14 | 13 | 55 | 17 | 33 |
| `a0476b4d`, 8 nodes in 840M | 232 | 3.19, 2.64 | 24 | 1 | 44 | 9 | 47 | 14 | 80 | 12 | 39 |
| `3933a97f`, the same | 139 | 1.47, 1.85 | 23 | 1 | 20 | 8 | 16 | 14 | 41 | 11 | 23 |

The last two rows have the same pools, and eight threads. They flatter both builds: the nodes leave much of their overhead unused, and the page cache had that. The accession itself has not been run.

## What it costs

Where the page cache or a file system in memory hides the disk, all this only costs processor time. The job is inbred `plant` at 500 Mb and 13x from a fresh seed, 7631, with its state in memory on 32 quiet cores.
`70512a06` ran in turn with itself without the five changes. All runs had the same contigs.

| | Seconds, without | With | CPU s, without | With | Spilled a base | Scatter, s | Cleaning | Placing | Extending |
|---|---|---|---|---|---|---|---|---|---|
| 8 nodes in 2G | 13.2, 12.2, 11.8 | 12.6, 13.1, 12.8 | 326, 303, 289 | 320, 337, 326 | 3.00 to 1.25 | 1.1 to 1.7 | 1.05 to 1.37 | 1.36 to 1.27 | 2.7 to 2.7 |
| 1 node in 2G | 16.4, 18.3, 17.3 | 22.1, 23.2, 22.8 | 274, 287, 282 | 316, 332, 329 | 2.34 to 0.96 | 0.9 to 6.3 | 1.9 to 2.6 | 1.6 to 1.9 | 4.7 to 4.2 |
| 1 node in 1300M | 18.7, 20.2, 20.1 | 21.9, 22.9, 22.5 | 317, 333, 336 | 358, 376, 370 | 4.21 to 1.70 | 1.0 to 3.3 | 3.2 to 2.5 | 1.8 to 2.3 | 4.4 to 5.0 |

`1c046e21` mends that scatter, and has other work too. It ran alone, on another such machine. Eight nodes took 15.2, 13.1 and 13.1 s. One node in 2G took 19.6, 19.2 and 19.1 s, of which the scatter was 2.2 to 2.4.
So where the disk is hidden, the job is 7% to 11% slower than it was.

Coding the super-k-mers costs 3 ns a base, and packing the junctions 1.5. On 32 cores that is worth it for any disk below about 7 GB/s, and a user who is short of memory has no page cache to spare. So both are always done.
One node of 32 threads is slower than eight of four even without them, for the same CPU time. Its threads probably wait for the lock of the [heap](heap-of-pages.md), which is held while pages are given back.

## The plan

`thresh plan` took what is spilled to grow with the square of what memory lacks, which was 2.1 for 4.5 at 197M. It is in fact about proportional to how many times the pool is too small. The rule was fitted to these single runs, in bytes a base.

| Sample | Nodes | Memory | The liked pool over the real one | Spilled | Planned | Read back |
|---|---|---|---|---|---|---|
| 13x | 1 | 800M | 2.4 | 0.27 | 0.20 | 0.40 |
| | 1 | 455M | 4.7 | 0.59 | 0.51 | 1.05 |
| | 1 | 326M | 7.2 | 0.91 | 0.86 | 1.51 |
| | 1 | 197M | 15.6 | 1.85 | 2.02 | 3.68 |
| | 8 | 840M | 4.7 | 0.90 | 0.82 | 1.55 |
| 13x of 500 Mb | 8 | 2G | 8.4 | 1.25 | 1.34 | |
| 40x of 20 Mb, 0.5% heterozygous | 1 | 300M | 3.5 | 0.29 | 0.25 | 0.43 |
| | 1 | 148M | 11.4 | 1.06 | 1.06 | 1.57 |

Eight nodes on one host write a second copy of the reads and the checkpoints, and keep an index. So they move about 4.3 bytes a base where one node moves 3.3.

## What is left, and what does not pay

**The recruited reads** are now the largest row. They are written once, and each of three passes reads them all. Of 978,000 ends, the second pass asks for the reads of 390,000, and the third for those of 103,000.

| Idea | Why not |
|---|---|
| Keep what the second pass has asked for, for the third | The third asks for 2,858 other ends, and 272 of 273 buckets have one |
| Read only their pages | An end has 460 bytes, so the third pass would touch two thirds of the pages, once they had been sorted and written again |
| Recruit again from the batches | That reads as much: 0.25 and the positions |
| Code the reads of an end against each other | A model gives 0.62 of their size at 13x, and they would have to be written again |

**The lists of the ends** come next. At 197M the graph, the extensions and the connections take 165 MB, each is read 11 to 16 times, and the pool has 104. Whichever stays, the others are read instead: when the table of the
walks made way, the whole graph stayed, and the pairs read 0.25 more. Three fifths of the unitigs are no anchors, and are read twice, so a bucket in two cells should save 0.3. Packing the records of connections and paths field by field should save 0.15.

**The saved reads** are read to sample, to count, to place and to recruit. Keeping them in the idle pool until the sample is taken would lower the count of bytes, but not the disk's work, since the page cache has that memory then.

## The wire

Little of it was packed, because little would pay. A byte costs real hosts 8 ns in all. These are bytes a base of `plant` at 20 Mb and 40x on 32 nodes, of 1.74.

| Records | Sent | What packing could save |
|---|---|---|
| Super-k-mers | 0.55 | Nothing at a sender, which has 1.25x of the reads |
| The second copy | 0.26 | |
| Recruits | 0.19 | Seven eighths are bases |
| Questions and answers | 0.11 | They are packed |
| Marks | 0.09 | 0.02, by sorting each list. That is a byte for a sort of 8 ns or more |
| Pieces that are glued | 0.08 | 0.006 of padding |
| The index | 0.058, now 0.057 | |
| Ends in cleaning | 0.046 | 0.008, with two words of figures for three |
| Checkpoints | 0.045 | |
| Runs of the search | 0.036 | 0.005 |
| All else | 0.27 | |

The savings are estimates, and come to a fortieth. So 1.3 needs fewer super-k-mers and recruits, and so whole pairs that are regrouped by locus. That was not built: by the same rule its 0.22 bytes save 1.8 ns, and its hop and its code cost 4.
A team of three to five large hosts is another matter. A sender there holds 3x to 13x of the reads for the [later waves](paced-waves.md), and could send them in the code of the bins.

## What I got wrong

- I first sorted a bin into the lists that counting uses, and freed them afterwards. On one node of 32 threads the scatter then took 6.1 s for 0.9. Two threads on a busy machine had shown nothing.
  `351101e7` sorts it into one block. With 32 threads on a busy machine, that took the scatter's page faults from 297,000 to 148,000, and its sleeps from 1,478 to 334, where `a0476b4d` has 366.
  `3933a97f` was meant to speed the packing up as well, but cleaning takes as long as before.
- Another change let a node hand a shard over, and copied only its plain records. Both had passed their tests apart. The check of the counts would have failed such a job.
- I expected a third pass of extension to ask only for ends that the second had asked for.
