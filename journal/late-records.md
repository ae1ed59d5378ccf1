# The records of the late steps

**The problem.** The marks, the index and the records of cleaning and spelling are over a quarter of all bytes, and [after counting a MB costs the full job 12 ms](first-stages-on-240-hosts.md).

One node's messages were saved for `plant` at 30 Mb and 40x on eight nodes. The bytes are for each base of the reads, and include what a node sends to itself. Recruits and the entries of the index are packed bit by bit already, and are left out.

| Records | Bytes a base | Without zero bytes | Deflated |
|---|---|---|---|
| Marks, their levels, and piled reads | 0.108 | 1.10 | 0.82 |
| Pieces that are glued | 0.081 | 1.01 | 0.89 |
| Ends of unitigs | 0.045 | 0.80 | 0.69 |
| Passes of cleaning, verdicts, and sorted unitigs | 0.027 | 0.94 | 0.80 |
| Questions and answers | 0.107 | 1.12 | 1.00 |
| Reads for open ends, two fifths of which stay on their node | 0.045 | 1.02 | 0.55 |
| Connections, joins and chains | 0.032 | 0.72 | 0.57 |
| Routes | 0.028 | 0.92 | 0.83 |
| Members of chains, and sorted contigs | 0.038 | 0.91 | 0.81 |
| The search for kept k-mers, and places | 0.045 | 0.91 | 0.75 |
| **All** | **0.56** | **0.94,** if each takes the better form | **0.81** |

**So these records are dense already.** Most of their bytes are bases or hashes. A filter for zero bytes would save 0.03 bytes a base, and less on a large genome, whose ids are longer. Deflate would save 0.11, for several times the CPU time that sending them takes. Neither was built.

Three changes need no more CPU time (`6208bc92`). Together they took the job on eight nodes from 1.52 bytes a base to 1.50, with the same contigs.

- **An end takes five words at k=83 instead of six.** Numbers that do not fit follow it.
- **A route is sent without the anchors that its receiver has.** Most hops only add one.
- **Equal marks in a row travel once,** with a byte for their number, and get one answer. That gains nothing on reads as they come. It is for reads that are grouped by locus.

## Sized up, and not built

| Idea | Would save, in bytes a base | Against it |
|---|---|---|
| Sorted lists of marks, as differences | 0.014 | A list has under 100 marks, and would have to be sorted |
| A shorter minimizer in the search | 0.004 | It is frequent more often |
| Two words for a location, and for the head of a member | 0.005 | A second form of each record |
| Reads for open ends, coded against each other | 0.012 | They would have to be aligned first |
