# Cleaning on the distributed graph

**The walks no longer have exchanges of their own,** but [share those of joining](steps-of-the-graph.md). The passes now [run among the junctions](cleaning-among-junctions.md).

## The problem

`crates/rules` defines rescue and the removal of errors as local decisions in synchronous steps. The cluster must make
the same decisions, with no node holding the graph, and at a small share of a round's time.

## The design

- **Unitigs, not k-mers.** Recompacting the table after each step would redo compaction and the whole join. Instead
  whole unitigs are glued where a junction has become passable, by the same code that glues fragments, with an overlap
  of k-1 in place of k. That is enough because no rule splits a unitig.
- **Junctions remember.** Each unitig end is registered once with its junction's owner. Afterwards only the unitigs that
  came or went are announced, and only the junctions that they touch are judged again. On `wheat` at 100 Mb and k = 63,
  cleaning takes 1.19M unitigs to 1.185M, so nearly all of a full pass would be wasted. I did not build the full pass.
- **Walks travel.** A rescue walk goes to the partition that owns its junction, and steps there until it leaves. A
  lookup for each step would take two exchanges a step, up to 128 in all. A hop takes one and covers many steps.

The walks have [since moved](steps-of-the-graph.md) into the exchanges of joining.

## What went wrong

I expected the cost to be in the exchanges. It was in one partition. On `wheat` at 100 Mb and k = 63, with 4 nodes of 3
threads, cleaning took 9.6 s of wall time for 12.6 s of CPU. Timing each opening of a partition showed one that took
9.2 s for 156,569 questions: 58 microseconds each, against under 4 elsewhere. Its records share their anchors, so each
question scanned a long list of them.

A crowded anchor is now scanned once for each opening, into a small map (`crates/table/src/anchors.rs`). Cleaning then
took 0.8 s, with the same output. The table's partitioning changed between those two runs as well, so the gain is not
that change's alone; the bound on the work is.

Compaction at k = 63 and 127 stalled on choosing between two whole k-mers, which the compiler does through memory.
Choosing word by word, and probing in a loop of its own, took the phase on `wheat` at 20 Mb from 1.38 to 0.86 CPU s at
k = 63 and from 2.36 to 1.29 at k = 127. At k = 31 it changed nothing.

## On the cluster

`wheat` at 100 Mb on 8 nodes of 4 threads; one run each, on a machine with twice as much other work as cores. The
default (k = 63, 113, 127) took 15.0 s and 198 CPU s, against 4.6 s and 43 CPU s for `--unitigs -k 31`. Cleaning was
0.8 to 1.1 s of each round. In the profile, the largest part of it is the table's: indexing anchors and answering walks.
