# Regrouping the reads

**The problem.** The scatter sends 0.57 bytes a base at 40x and 0.70 at 13x, and the marks of the piles 0.11. Nearly all of that repeats what another host sends.
On real hosts a byte for each base costs about 9 CPU seconds a Gbase, in the tunnel and in TLS, and all other work takes about 25. So a design wins only if it spends well under 9 ns on each byte that it saves.

## Reads or pairs

A trial had sent whole pairs to the owner of their least 25-mer, and had run all stages on the new batches. [An earlier one](sending-each-read-once.md) sent single reads.

| Bytes a base at 40x | As it was | Pairs, in the trial | **Single reads, as built** |
|---|---|---|---|
| The hop | | 0.26 | 0.26 |
| Marks | 0.11 | 0.05, estimated | 0.04 |
| Scatter | 0.58 | 0.25 | 0.19 |
| Recruits | 0.20 | 0.10 | 0.20 |
| All | 0.89 | 0.66 | 0.69 |

The bytes are nearly the same. But single reads need no coder for the recruits, and only the piles and the scatter see the new batches. So lanes, mate pairs, letters other than ACGT, the memos of the pairs and their shared scans stay as they are.
