# Cleaning among the junctions, and steps that are not taken

## The problem

On 64 hosts, linking, joining and cleaning took 13.7 s, of which the median host was busy for 3.6. A trace of `plant` at 60 Mb on 8 nodes showed why: the last round alone took
145 steps, and over 100 of them carried less than 100 kB. Each pass of cleaning announced its removals, got replies, counted, glued in up to 30 rounds, announced the new unitigs,
got replies and counted again. Each also rewrote every store and table that it touched, which in little memory means reading and writing them.

## The options

| Design | Steps of that round | |
|---|---|---|
| As it was | 145 | |
| Sums in the end marks, and a megabyte finished on one node | About 70, counted from the trace | A pass still takes five steps, and a gluing of its own |
| **The same, with the passes among the junctions alone** | **50** | Kept |
| Fewer passes | | The later ones remove next to nothing in `plant`, but a very deep molecule needs them |
| Moving the part that still changes to one node | | It is not closed. One unitig outside it costs all steps of a pass |

## What was kept

**Several shuffles share a step, and an exchange adds up eight numbers** (`92bd3a84`). The end marks already carried one sum. By itself this removes 26 reductions of the 145.

**One node finishes what is under a megabyte.** The old limit was what a node handles in the time of *one* empty step: 4.6 kB on 8 nodes. But a remainder of that size has ten to thirty
rounds before it. The nodes take turns at this. By itself it removes about 50 steps, counted from the trace. At first it also made the join of a tiny job a single step, so that no
fault test could have struck amid it. Now one node takes at most a sixteenth of a gluing.

**The passes run among the junctions** (`e560d7b6`). No rule looks at bases. So an end's record also names the table of its far end, both ends learn both kinds, and both remove the unitig without
being told. A junction that is left with one end on either side joins its two edges by pointer doubling. The bases are glued once, for the bridges, all passes and the alleles together.
[Doubling lost](joining.md) where every fragment takes part. Here a few percent of the junctions do, and most of them have no such neighbour.

| The last round's cleaning and sorting, one run each | Steps | CPU seconds | MB sent |
|---|---|---|---|
| Before | 126 | 2.4 | 179 |
| After | 39 | 1.8 | 191 |

An end takes 8 bytes more on the wire, and 36 in memory instead of 64. Tables are changed in place, and the stores are read once. With inbred `plant` at 600 Mb and 13x, `-k 59` and `--memory 2600M`
on 32 quiet cores, three runs in turn cleaned in 2.1, 1.8 and 1.7 s before, and 1.5, 1.4 and 1.3 after. All gave the same files.

Two things went wrong.

- A unitig whose own two ends close a cycle needs no doubling, so I left it alone. But it must still be cut open at its least k-mer. The 60 Mb sample did not show that, and the test of hostile graphs did at once.
- The survey of depths comes before the gluing, since it decides about the alleles. A cycle's G and C depend on where it is cut open, which is not known by then. Gluing twice would cost six steps. Instead the survey
  counts the repeated junction of a loop as half G and C, in the reference too. That can move a loop to the next bin of GC. It changed no byte of three samples.

**The last walks travel without barriers.** I first took the walks' hops for harmless, since they ended with the gluing. That was only because the earlier round had carried the microsatellite. In a single round,
about 300 walks took 42 further steps on 8 nodes, and the join took 59 on 1,000.

| Remedy | Hops left, estimated | |
|---|---|---|
| Guessing the next bases by the period, and asking for all at once | 25 | A walk that leaves the repeat cannot be guessed |
| Placing such junctions more steadily | 20 | Runs of five junctions are needed for balance |
| A rule that stops walks in tandem repeats | 15 | It changes the contigs, for a rare case |
| **Handling each message as it comes, until the team is quiet** | **One step** | Kept |

A hop then waits for one host, and not for the slowest of all. The end is found by acknowledgements, after Dijkstra and Scholten. Reports to one node would have been simpler, but at 16 Gb it would get some hundred thousand.
With `plant` at 100 Mb, the join's rounds fell from 46 to 9 on 8 nodes, and from 80 to 8 on 1,000.

## What a loss repeats

`plant` at 60 Mb ran on 16 nodes of one machine, once for each figure. That is the CPU time until the new team is back at the same step, over that of the rest of the job.

| A node is killed | Nothing is saved | The unitigs are saved |
|---|---|---|
| At the end of joining | | 8.7% |
| At the end of cleaning | 14.5% | 5.2%, and 5.7% for two nodes |

The left column is of an earlier build, with `-k 83`. Both shares will grow as the rest of the job gets faster.

So a team of several hosts saves its unitigs. **That costs every such job about 0.04 bytes a base,** estimated from their size and three copies, and a job on one host does not show it.
I took it because surviving losses ranks above bytes here. Saving only after a first fault would be free, and enough under steady churn. Saving the verdicts in place of the
cleaned graph would win the bytes back, and was not built.

## What is left

In one round at 60 Mb, linking and joining take 11 steps and 2.3 CPU seconds, and cleaning and sorting 41 and 2.1. Together that is 1.8 seconds for each Gbase. About 9 million records
are shuffled, and at an estimated 100 ns each, with the walks and the checksum, the floor is about 0.8. The profile is flat: the table's side of the walks is a fifth, and nothing else is over 6%.
Inlining the pieces' records and gluing with BMI2 gained nothing that a busy machine could show.
