# The bytes that the pairs send

## The problem

On 64 hosts a byte for each base costs six seconds, and placing, recruiting and extending sent more than half of all
bytes. Each shuffle was counted on `plant` at 20 Mb, in bytes that arrive for each base of the reads. These figures include what a
node sends to itself, so they are those of a large team.

| At `2d99089` | Index | Reads' questions | Their answers | Recruits | Probes of extensions, both ways | Connections | Other |
|---|---|---|---|---|---|---|---|
| Bytes a base | 0.20 | 0.21 | 0.13 | 0.39 | 0.15 | 0.18 | 0.11 |

A census of the reads showed what could be left out.

| For each read | `plant` at 0.5% | Inbred `plant` | Rice hybrid |
|---|---|---|---|
| Entries of the index | 1.85 | 1.36 | 2.50 |
| The first k-mer is found, in an anchor that reaches the last too | 0.34 | 0.56 | 0.56 |
| Mates recruited | 0.94 | 0.48 | 0.85 |
| Of those, mates that lie in the same anchor | 0.07 | 0.09 | 0.13 |
| Mates that lie wholly in another anchor | 0.27 | 0.18 | 0.33 |
| Overhangs | 0.62 | 0.17 | 0.44 |

## What was kept

- **Questions without addresses.** A question was a 64-bit fingerprint and a return address, and an answer a position and a number: 32 bytes.
  Now a task sends each node a run of 48-bit fingerprints, less the bits that chose the node. The reply is a bit for each, and the
  positions in the same order. That is 5 bytes for a miss and 12 or 13 for a hit.
- **Questions go to a node, not to a bucket.** The node answers from all its tables at once, and prefetches the entries so that
  their cache misses overlap. No bucket is loaded whole, and the number of buckets no longer matters. If the tables do not fit in
  memory, it answers in passes.
- **The last k-mer of a read is asked about in a second round,** and only if the anchor of the first does not reach it.
- **A mate in the same anchor is not recruited.** Its overhang is sent anyway. This and the second round changed no figure of four samples by more than 0.1%, but for one cut.
- **Entries and recruits are packed bit by bit,** in one stream for each node. A mate takes 45 bytes instead of 48 and a header of 8.
- **A third of the k-mers are indexed instead of half,** as the next section says.
- **Hot questions.** A task remembers its last 8,192 questions instead of 1,024. A test gives a satellite a fifth of all questions,
  and no node of 1,000 gets twice its share. Questions are [now sorted](time-of-the-pairs.md), which finds the repeated ones too.
- **What repeats in a stream takes one bit:** an entry's anchor, and a mate's length.

With [merged alleles](alleles.md), which leave fewer ends, anchoring, recruiting and extending now send 0.58 bytes a base on 32 nodes at 100 Mb,
instead of 1.25. The merging itself and the checkpoints of the evidence are part of that.

## How many k-mers to index

[An earlier trial](pairs.md) found that a quarter cost too much contiguity. That quarter was random, so its gaps were often long.
Open syncmers are spaced evenly. Exact auNG at 5 or 6 Mb, one seed:

| Indexed | Entries a read, `plant` | `wheat` | `thin` | Inbred `plant` | `plant` |
|---|---|---|---|---|---|
| A random half | 1.83 | 16,652 | 4,826 | 26,408 | 5,492 |
| **A third** | 1.25 | 16,618 | 4,802 | 26,826 | 5,441 |
| A fifth | 0.76 | 16,338 | 4,752 | 26,755 | 5,403 |
| A seventh | 0.54 | 16,235 | 4,691 | 26,054 | 5,444 |
| An eleventh | 0.34 | 15,964 | 4,517 | 25,640 | 5,533 |

I built a fifth first (`c66d1f3`), since 2% seemed a fair price for 0.04 bytes a base. The tests of quality then showed that reads of 75
bases lose 9% of their auNG and gain two cuts a Mb: such a read has few k-mers, and the outermost indexed one lies two further in at each end.
A third costs nothing that can be measured, on any of them (`d381f2c`).

**A wrong guess:** I expected the earlier loss to come from probes that stepped over short anchors. Probes are now spaced so
that they cannot, and that changed nothing (the first row is the same either way). The loss is in the reach of the reads.

## Designs that were sized up and not built

- **Anchoring through the table.** Sending the anchors as super-k-mers to the owners of their minimizers would take 0.03 bytes a base
  instead of 0.09. But questions would then be routed by minimizer, so a satellite would put 3% of all of them on each of six nodes, and every
  question would need a scan of its k-mer. With read numbers in the scatter, equal records would no longer merge, and the table would stay in
  memory beside the graph. A question and its answer now cost little more than those numbers and the answers would.
- **Sending a mate that lies in another anchor as a reference to that anchor.** It saves 32 bytes for 0.27 mates a read, but each end must then
  fetch about two stretches of 70 bytes, which comes to the same.
- **Two rounds of probes,** in which the second skips those between two hits on one anchor. It would save 0.015 bytes a base for four more steps.

## CPU time

- The first table of the index had open addressing, and a lookup took 89 ns on a busy machine: a miss probes five slots at two thirds
  full, and each probe is a branch. Entries are now sorted into bins, and every lookup compares four without a branch. That takes 19 bytes an entry instead of 24.
  The bins have since given way to [one cache line for each lookup](time-of-the-pairs.md).
- A third of the consensus's time went to adding each read's votes, base by base. Reads now note their bits in a pileup, a word at a
  time, and votes are counted only where they differ.
- Recruits are sorted by end with one counting sort, instead of a comparison sort of the whole bucket.
