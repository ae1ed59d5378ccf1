# Can contigs go beyond the unitigs at k=127?

**Contigs are no longer just unitigs.** This entry is from before [the pairs](pairs.md) were used.

## The problem

On *V. cholerae* the default's NGA50 was 0.62 of MEGAHIT's, against an aim of 0.9 ([series-of-k.md](series-of-k.md)).
**The aim is still missed.** This entry says why, and what each way to it would gain and cost. All designs were
switches in a scratch copy of the reference, which was not kept. Reads are ART's, 150 bases at 40x.

## The ratio is mostly one seed's luck

Seven to ten contigs hold half of this genome, so its NGA50 moves in steps of 20 to 30 kb. In kilobases by QUAST, with
misassemblies in brackets:

| ART seed | 1 | 2 | 3 | 5 |
|---|---|---|---|---|
| thresh | 143 (0) | 167 (0) | 167 (0) | 167 (0) |
| MEGAHIT | 231 (3) | 199 (3) | 178 (6) | 232 (4) |
| Ratio | 0.62 | 0.84 | 0.94 | 0.72 |
| Ratio of auNGA, which has no steps | 0.86 | 0.89 | 0.89 | 0.87 |

## No k that a read can hold is enough

| k | 95 | 111 | 127 | 131 | 141 | 149 | 201 | 251 |
|---|---|---|---|---|---|---|---|---|
| NG50 of the true genome's unitigs, kb | 127 | 138 | 167 | 178 | 181 | 181 | 181 | 232 |

Seed 1 asks for 208. I traced the genome through its own graph at k=127. The joins that make MEGAHIT's long contigs
are of two kinds:

- **Repeats that a read spans,** of 129 to 138 bases. They give contigs of 269 and 234 kb.
- **Loops that no read spans.** The genome runs A R B R C, with R of 212 or 224 bases, and MEGAHIT writes A R C. That
  gives 262 and 231 kb, with 169 and 281 bases missing: too few for QUAST to call a misassembly. The true path holds
  R twice, which we promise never to write.

## The designs

1. **Carry contigs across their branches.** Before a contig is carried, each end that has one way on is extended into
   that neighbour, by the rise in k. That fills the gaps beside branches.
2. **A fourth round at k=141.**
3. **Thread reads** through unitigs of up to 22 k-mers, and join two longer ones if two reads link them and no read
   links either to another. A repeat goes to one pair only, so no k-mer is written twice.
4. **Thread, and write a repeat for each pair,** on the word of one read. This breaks the promise.
5. **Skip loops** of up to 1,000 k-mers: write A R C, and B apart.

On the bacteria, designs 2 to 5 include design 1. Exact auNG is the mean of seeds 1 to 3, in kilobases. `wheat` is 10 Mb,
seed 2, as fraction / auNG / cuts, with the filter of that time.

| Design | *V. cholerae* NGA50, seeds 1, 2, 3 | Its auNG | *E. coli* | *H. pylori* | *S. aureus* | `wheat` |
|---|---|---|---|---|---|---|
| **kept:** none | 143, 167, 167 | 178 | 141 | 116 | 129 | 85.9 / 1,510 / 8.4 |
| 1 | 167, 167, 167 | 178 | 142 | 116 | 130 | 85.9 / 1,504 / 9.2 |
| 2 | 168, 137, 122 | 155 | 118 | 111 | 119 | 82.5 / 1,724 / 37.0 |
| 3 | 178, 178, 169 | 188 | 142 | 116 | 147 | 86.0 / 1,889 / 10.2 |
| 4 | 181, 181, 178 | 194 | 144 | 116 | 155 | 86.0 / 2,072 / 30.0 |
| 5 | 178, 178, 169 | 178 | 142 | 116 | 129 | 85.9 / 1,510 / 8.4 |
| 5, and 3 on the word of one read | 208, 208, 178 | 191 | 142 | 116 | 147 | |
| 5 and 4 | 232, 208, 178 | 191 | 142 | 116 | 154 | |
| 0.9 of MEGAHIT | 208.3, 179, 160 | | | | | |

## Why none was kept

- **1** closes the gaps, and I had expected much of it. But they cost little: without it the auNG of *V. cholerae* is
  already 178.0, of a possible 178.6. Extended as far as there is one way on, it takes `noisy` from 3,898 false dead ends
  to 2,135, but from 1,760 false branches to 2,132, since errors are extended too. On `wheat` at 20 Mb it gave
  1,458 and 6.2 cuts for 1,448 and 7.1, the opposite of the table. It did remove four of the six cuts in sixteen
  bacterial assemblies, four of them at 20x; one of those is a misassembly of *S. aureus*, seed 3. That is a small gain
  for two more exchanges of all contig ends in each round, and I did not build it for the cluster.
- **2** has a coverage of 2, and loses more to gaps than it gains.
- **3** is the one real gain: a quarter on `wheat`, and up to 14% on a bacterium. But it reaches only 0.77 on seed 1,
  and takes `wheat` over 10 cuts. The reads must also be sent to the graph's junctions once more, a fourth pass where
  there are three; I did not measure its time. It is where to start if contiguity comes to matter more than time.
- **5** raises NGA50 and not the length of what is right. Each of its joins is known to be wrong when it is made: it
  adds 1 to 2.5 cuts per megabase to assemblies that have almost none.

Only 5 and 3 together come to the aim, and on seed 1 they are 0.1 kb short. We would rather stop at a loop than write
sequence that the genome does not have. Mate pairs could span these repeats, but the promise that no k-mer is written
twice would have to go first.
