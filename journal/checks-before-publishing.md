# Gaps in the checks before publishing

A review of the design listed what the final sums do not cover. Each gap was closed if that costs next to nothing.

| Gap | Now | Planted bug in `tests/mutants` |
|---|---|---|
| The command's files | Each named path must be in exactly one input that was read | None. Tests add a file to a resumed command |
| Counting again beside saved bridges skipped the sum of the counts | Every count goes through that sum, at the cost of one reduction after a fault | None, since the check is the old one |
| Long reads | Each piece and fill is read back from its contig | `misspelt-fill`, `lost-pieces` |
| A table's checksum began at its sort | Its counts must also add up to those of the spectrum | `table-lower-counts` |
| A matrix's bits were not compared with its tables | Each range has a sum of key times bits, which a union leaves as it is. It costs one multiplication for each entry and each word of a row | `matrix-lost-bits` |

A count of the ones in each column would miss a bit in the wrong row, and a sum in 64 bits would see little of the highest column. So that sum has 128.

These stay open.

| Gap | Why |
|---|---|
| Which k-mers were counted | It takes a hash of every occurrence in the reads, whereas equal super-k-mers are counted once |
| Piles, bridges, depths and links | Only computing them again would check them. Tests compare them with the reference's |
| Order and orientation | No sum sees a false join |
| The text | It takes parsing all results again, for a step that has no state and no recovery of its own. Tests compare its bytes with the reference's |
| `rules` and `reads`, which the reference shares | They have their own tests against other tools |
