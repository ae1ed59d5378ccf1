# Three kinds of repeat that stopped the contigs of real genomes

## The problem

At `bb507ec` we trailed SPAdes on real reads of *Pseudomonas*, and ABySS on four real genomes. Most gaps in the scaffolds were
overlaps, so the plan was to merge contigs that overlap. A census came first: each chain was mapped to its genome, and each break
was classified by the extensions and connections of its two ends. Scores are exact auNG / cuts per Mb, one run each.

**The overlaps were a symptom, and none is merged as such.** In `wheat` and `plant`, most are two extensions that meet inside a
young transposon, and neither reaches the variant that marks the other's copy. An end of another copy can overlap just as well,
so the overlap proves nothing. In real genomes the overlaps had three causes, and each got a rule.

| Rule | *A. lyrata*, 10 Mb | *Plasmodium* | *H. pylori* | PAO1, NGA50 |
|---|---|---|---|---|
| `bb507ec` | 171,771 / 0.3 | 102,571 / 0 | 123,554 / 0 | 29,410 |
| A deep anchor of up to 600 k-mers may be stepped over, in place of 250 | 188,455 / 0.3 | the same | the same | |
| In a tandem repeat, the overhangs vote alone (`2691dca`, with the row above) | 208,896 / 0.3 | 153,582 / 0 | 133,887 / 0 | |
| Loops are closed (`cd7675c`) | 292,088 / 0.3 | the same | the same | 55,397 |

The scaffolds of *A. lyrata* now have 8 gaps that are overlaps, where they had 39.

## Loops

The genome reads A R B R C, and no pair spans R. If R has the depth of two copies, two open ends run into each of its sides, and
one on each side is the same chain, there is only one way through. *A. lyrata* had 13 such places. In most, B has 2 to 8 kb, as
the inside of a retrotransposon does. QUAST finds no misassembly there, and the contigs of two haplotypes of *A. arenosa* have no cut.

This is the only join that no read or pair spans. It is wrong if B and R are a plasmid that is exactly as deep as the chromosome.
On inbred `plant`, one loop repeated a switch between the two copies that its chain already had.

Labelling the chains again would have taken as many steps as the first time. Loops are rare, so all nodes are told which
labels have merged. That adds two small exchanges, and one all-reduce if there is a loop.

PAO1's loop was itself broken, by a wrong base at the very end of an anchor. Two anchors may now differ at one base of their
overlap. That cost one seed of `thin` 0.4 cuts a Mb.

## What lost

Both are in `bench/prototypes/looser-rules.patch` at commit `b7cdb7f`, and were run at 8 Mb.

| Design | Result |
|---|---|
| One pair may carry an extension for its last 20 or 60 bases, to reach the next anchor | 3% to 10% more auNG on `wheat`, `plant`, `noisy` and `thin`, and nothing on real genomes. But `noisy` gains 0.5 to 0.8 cuts, and one chimera could make a join |
| The overhangs vote alone after any disagreement | No gain, and 0.1 to 0.2 more cuts |

## What is left

- *S. aureus* stops at repeats of kilobases. Tandem repeats that are longer than a read still end a contig.
- 2x75 reads cover 69% of `wheat`, with a warning.
- A deep mixture of viral strains, whose spectrum has no peak, is [still in pieces](real-reads.md). The 1 kb of *E. coli* is one contig.
