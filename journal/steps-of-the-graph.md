# The steps of the graph, of spelling and of publishing

## The problem

In [the trace of 16 Gb on 240 hosts](trace-of-the-full-job.md), the steps from linking to merged alleles took 17 s of 81, spelling and
scaffolds 5, and publishing over 2. Walks alone took 5.8 s, much of it waiting for single threads in the partitions of deep repeats. A
megabyte that a host receives costs 8 ms there, and a step that carries nothing 12 to 44 ms. The aim was to halve these phases
without changing a byte of the output.

## What was kept

**A partition keeps each distinct k-mer once** (`f2117d1`). It used to keep its distinct super-k-mers, of which most differ only in where a
read ends. A walk needs exact counts only below the threshold, and counting already has the distinct k-mers in runs. So those are kept: a
record for each stretch that is solid, or rare with one count. At 60 Mb the walks took 1.8 CPU seconds instead of 3.9, and the peak of memory
fell by a tenth. With a single family of transposons and no splitting, which imitates the deep partitions of 16 Gb, they took about 1.5 instead of 4.1.
K-mers of one word are not counted in runs, and are kept as before.

**Walks share the exchanges of joining** (`50a5bf2`). A partition's fragments show its dead ends, so the first hop needs neither the unitigs nor an
exchange. It runs while the fragments are sent, with the largest partitions first, and each later hop goes with a round of gluing. The bridges
then exist before any end is announced, which saves a pass over the junctions. A step of a walk is one byte instead of eight, and the end of a
unitig 24 bytes instead of 40, since its junction is a fingerprint.

**Alleles are merged before the graph is sorted** (`04ef7f4`). Cleaning's tables already know every junction, so the ends are not sent again,
and the graph is sorted and summed once instead of twice. An end carries five bits of its unitig's other junction, which spares two thirds of the reports of
forks. The checkpoint is a fifth smaller, and a late loss no longer repeats the merging. The price is that `--keep-state` with other `--haplotypes` now
counts again. The survey of depths also leaves out unitigs of over six copies, which were presumably most of the 15 MB that one host had to merge. That is
a change of rule, in the reference too. It changed no output of the simulated samples below or of the three real ones.

**Spelling and publishing** (`5cabc4e`, `72f1b07`, `8a55a3a`). Reductions that only chose a layout are gone, and contigs and alternates share the others. An anchor
travels with four words of numbers instead of ten. A filesystem lets one thread at a time write into a file, and a profile showed the others spinning, so
a large checkpoint is now several files, and the results are written in turns. Their copies go to different partners. The contigs are measured while the disks sync.

## Figures

One run each, of `e375db7` and of `8a55a3a`. The CPU time and the bytes are those of the mean node. The graph includes its checkpoint and the alleles, and the
end is all from labelling the chains on. Every pair of runs gave the same five files.

| Input and nodes | Steps of the graph | CPU ms | MB received | Steps of the end | CPU ms | MB received |
|---|---|---|---|---|---|---|
| `plant`, 60 Mb, 3 | 138, **94** | 2,941, **1,459** | 124, **85** | 54, **46** | 862, **577** | 26.6, **24.4** |
| `plant`, 200 Mb, 240, `--parts` | 99, **70** | 237, **163** | 14.6, **9.5** | 61, **47** | 100, **102** | 5.4, **6.7** |
| `wheat` at 10x, 40 Mb, 3 | 72, **51** | 781, **504** | 39, **35** | 50, **42** | 440, **370** | 17.0, **14.4** |
| The same as single reads | 139, **100** | 1,659, **1,111** | 71, **58** | 14, **12** | 68, **62** | 2.0, **2.0** |
| `skew`, 20 Mb, 3 | 132, **103** | 523, **328** | 17.7, **14.9** | 49, **41** | 278, **170** | 5.7, **5.2** |
| The same with `--unitigs` | 18, **17** | 110, **96** | 8.3, **8.4** | 8, **7** | 31, **27** | 0, **0** |

The end got more bytes on 240 nodes of one machine, because the further partners are two hops away there. Separate hosts send directly.

On a quiet machine with 8 nodes, `plant` at 100 Mb and a fresh seed, `e375db7` and `5adb238` ran in turn, three times each, and gave the same files. The later build has that
morning's other work too. These are the milliseconds of wall time:

| | Before | After | Ratio of the medians |
|---|---|---|---|
| The graph | 1,219, 1,169, 1,112 | 797, 653, 792 | 0.68, and 0.62 in CPU time |
| Spelling and scaffolds | 344, 328, 340 | 268, 258, 272 | 0.79 |
| Publishing | 211, 151, 170 | 117, 119, 135 | 0.70 |

On 64 hosts, `439e934` had the first three changes and `5cabc4e`, beside other work. Linking, joining and cleaning took 3.3 and 4.1 s, alleles included. At `4640ed9` they took 4.9 s in one run,
and the alleles about 0.9 more. Spelling took 1.1 and 1.3 s against 1.4, and publishing 0.6 and 0.7 against 0.8. **So the aim is missed: the graph takes about a
third less time, and the end gained less.** Most of what remains there is the bytes, and 6 to 12 ms for each step.

## The busiest owner

Checkpoint copies were dealt to the partners by the part's number in the whole team, so with few parts some nodes got twice the mean or more. They are now
dealt by its number on its own node, and on 96 nodes the busiest receives 1.6 times the mean, with the early bytes of the next step.

Of the 167 shuffles of that job, none in which a node receives over 130 kB exceeds twice the mean. The greatest that do are those that gather the last
pieces of a gluing on one node, which is their purpose, and which `Team::is_light_for_one` bounds by the time of an empty exchange. In the others the busiest gets at most
34 kB, because there are fewer records than nodes, or a few long scaffolds. Such an excess takes a third of a millisecond.

## What was not built

These are estimates from the trace, and were not measured.

| | |
|---|---|
| Finding a walk's records by a scan, with no index | Each hop would scan again, and in a family of repeats a probe matches most records |
| Gluing a boundary k-mer on a node that holds one of its two fragments | Halves the 110 MB of linking, but each piece must be located. It might gain 0.25 s on 240 hosts, and would lose on one machine |
| Gathering the last pieces sooner | A round costs about as much as gluing one more megabyte on one node |
| Checkpoint copies in the background | The steps after the graph's checkpoint fill the network anyway, and the table could not be freed meanwhile |
| A bitmap of the anchors near contig ends, to filter spanning pairs where they start | Saves 20 MB a host, but every node would hold a bit for every unitig |

**What is left.** Some 40 hops follow the last round of gluing. They take 0.3 to 0.5 s on 64 hosts, and 0.6 on 240. The longest walks that I printed were all in
the GAA microsatellite. Its minimizer recurs all through a junction, so the core by which a split minimizer is placed moves at every step, and each step is a hop. A run that is a
multiple of the period would cure that. But it also changes how the scatter is balanced, which can be checked only on many hosts.
