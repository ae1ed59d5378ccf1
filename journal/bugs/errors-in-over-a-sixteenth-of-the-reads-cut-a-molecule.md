# Errors that over a sixteenth of the reads shared cut a deep molecule, and became contigs

**How it showed.** A circle was read at 30,000x, and the rates of its errors varied log-normally with σ = 2.5. The longest true contig had 72% of it. Other circles were whole,
but had up to ten contigs of errors beside them, often with no warning.

**Cause.** Cleaning took no branch for an error that had over a sixteenth of the depth of the other. And once a frequent error had been cut off, its own rare errors continued it, so that it
had no dead end, or were glued to it, so that it was too long to be removed.

**Fix.** A branch of several copies is faint up to a quarter of the other's depth, and one of a single copy up to a sixteenth if the other has no further branch. A short repeat whose
neighbours have under a third of its depth leads nowhere, and may have 8k k-mers. What is removed in these ways is an alternate, since it may be a mitochondrion's variant.

Circles of 3 kb on fresh seeds, with 0.2% errors unless the row says otherwise. Each cell has the longest true contig and the wrong contigs, before and now.

| Depth | σ = 1.5 | σ = 2 | σ = 2.5 |
|---|---|---|---|
| 30,000x | Whole, 0 → the same | Whole, 2 → whole, 0 | Whole, 2 → whole, 0 |
| 20,000x, alone | Whole, 0 → the same | 57%, 9 → **86%**, 0 | Whole, 5 → whole, 0 |
| 10,000x, with 0.5% errors | Whole, 0 → the same | None, 1 → whole, 0 | 15%, 3 → **22%, 6** |
| 5,000x | Whole, 0 → the same | Whole, 0 → the same | 27%, 4 → **56%, 1** |
| 1,500x | Whole, 0 → the same | **23%, 2** → the same | **None**, 0 → the same |
| 500x | Whole, 0 → the same | Whole, 0 → the same | **46%, 1** → the same |

The cells in bold [are still open](dense-frequent-errors-lose-a-molecule.md).

**Test.** `a_deep_molecule_is_whole_though_many_of_its_errors_are_in_a_tenth_of_the_reads` fails without the fix.

**Cost.** Three simulated plants of 6 to 9 Mb kept their genome fractions and their cuts. A mitochondrion's variants in its copies of the plastid are now alternates, and no anchors. Of nine such
mitochondria, three had a shorter longest contig and one a longer, and none lost a k-mer or had a wrong contig. That trial had a looser limit than the one that was kept.
