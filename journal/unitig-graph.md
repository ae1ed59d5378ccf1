# The unitig graph as a thing of its own

**The filter as a stage, and the sort before cleaning, are gone:** see [the bytes before the pairs](bytes-before-pairs.md#where-the-bytes-go). Ids and links are as described.

## The problem

Read pairs are to be anchored in the cleaned graph, and the contigs will then be paths through it. At `1e8ecc8` nothing
could be built on the graph. It was private to cleaning and dropped afterwards. A unitig had no id until it was printed.
Short unitigs and likely errors were dropped inside the last cleaning step, although a path may need them. One type,
`Contigs`, stood for both the unitigs and the output, and its sort assumed that no two sequences begin with the same
k-mer.

## The design

- **An id is a position in the canonical order.** The unitigs were already sorted over the team by a hash of their first
  k-mer, so numbering them costs one all-gather of the buckets' sizes. Ids have no gaps, and do not depend on nodes or
  threads. Every node keeps the first id of every bucket, at most half a megabyte, and finds a unitig's bucket and node by
  binary search. A graph that a team of another size restores from a checkpoint has the same ids.
- **Links are found on request.** They follow from the sequences. `UnitigGraph::links` sends each end to the owner of
  its junction, which replies with the ids of the ends on the other side. The GFA is written from those links.
- **The filter was a stage,** until [it became part of cleaning](bytes-before-pairs.md) to save a shuffle. Cleaning returns every unitig. `flags` says which are short or likely errors, and `subgraph`
  leaves them out and numbers the others again. The round checks the k-mers of the cleaned graph against the table, and
  the filter checks its result against the round's.
- **Contigs are separate from the graph.** `Contigs::sort` takes any sequences. Two paths can begin with the same k-mer,
  and both strands of one path can, so the canonical form now breaks those ties alphabetically and writes equal contigs
  once. Unitigs never tie, so no output changed. `Contigs::of_unitigs` shares the graph's memory.
- **The shuffle is public,** with a `Record` trait for numbers, k-mers, sequences, ends and tuples of them. The graph's
  own records go through the same trait.

The reference has the same parts, in code of its own, and a test compares ids, links and flags unitig by unitig.

## The options that were not taken

None of these was built, so the reasons are arguments and not measurements.

| Option | Why not |
|---|---|
| A hash of the first k-mer as the id | It needs no sort. But 64 bits collide among billions of unitigs, and every array indexed by unitig would become a hash table. |
| A node's rank and a local index as the id | It depends on the team, so any tie that a later stage breaks by id would change the result after a fault. |
| Always storing the links | Only the GFA reads them so far. Every round and every `--unitigs` run would pay two exchanges for them. |
| Cleaning on the numbered links | Every addition, removal or gluing changes all later ids, so each of cleaning's four steps would sort the graph and find all links again. Cleaning takes a graph and returns one, but in between it keeps its [incremental junction tables](distributed-cleaning.md). |
| Carrying the flags out of cleaning in the records | It saves one pass over the ends. But the flags would have to survive the sort and the checkpoint, and the filter would still be tied to cleaning. |

## What it cost

Simulated wheat of 20 Mb at 40x, on 3 nodes of 2 threads, on a busy machine. The figures are user CPU seconds, as the
median of three runs, with their range. The newer build also has the other reshaping of that day.

| | `1e8ecc8` | `13d6c1a` |
|---|---|---|
| Default | 18.5 (18.0 to 18.5) | 18.7 (18.5 to 18.9) |
| `--unitigs` | 4.9 (4.7 to 5.1) | 4.7 (4.6 to 5.0) |

`contigs.fa` and `graph.gfa` are the same bytes in both modes.

I expected the cost to be the further pass over the ends for the flags. In the profile, sending ends is about 0.2% of
the run for all rounds together. What shows is the second checksum of the last graph, before and after the filter: all
checksums are 2.5% of the run, and there are now four where there were three. I kept it, because the stages that will come
between the round and the filter should start from a graph that has been checked.
