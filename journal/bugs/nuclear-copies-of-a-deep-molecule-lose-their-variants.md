# Cleaning removed the true variants of a plastid's copies in the nucleus

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/nuclear-copies-of-a-deep-molecule-lose-their-variants`, a nucleus at 40x has ten pieces of 1.2 kb of a
plastid at 4,000x, each with one base of its own. None of those bases was in any file, and there was no warning. At `9a3407d` three were missing.

**Cause.** [The fix for deep molecules](deep-molecule-is-lost.md) removed every bubble that the molecule's errors were allowed to reach.
No count tells such a variant from a frequent error, but it was deleted as if one did.

**Fix.** Whether a branch leaves the graph and whether it is lost are now two questions. A faint branch still leaves, so the molecule stays
whole. If it stands out from the usual errors it is a *minor variant*, and is written to `alternates.fa`, also for single reads.

Ten such pieces, on fresh seeds, beside 40x and with 0.2% errors unless the row says otherwise. The molecule is whole in each, and was in none at `9a3407d`.

| Molecule | Variants written | At `9a3407d` |
|---|---|---|
| 2,500x, 4,000x | 10, 10 | 10, 8 |
| 10,000x, twice | 9, 10 | 5, 0 |
| 20,000x, twice | 10, 8 | 9, 8 |
| 4,000x beside 20x | 8 | 3 |
| 6,000x with 1% errors | 7 | 2 |
| 50,000x | **[0](variants-among-the-usual-errors-of-a-molecule-are-lost.md)** | 10, among 3,504 wrong contigs |

Pieces that are 1% and 3% apart lost none of their own 31-mers at 4,000x and 6,000x. Those that are 0.3% apart lost 4%, and none at `9a3407d`.

**Test.** `the_variants_of_nuclear_copies_of_a_deep_molecule_are_written` found none of them without the fix.

**Cost.** `alternates.fa` also has the errors that are unusually frequent: one for every 3 to 25 bases of a molecule of 4,000x or more whose errors vary
with σ = 1.5, and next to none if they are even. A minor variant is no anchor, so a contig of the nucleus ends in a close copy that is longer than
the inserts. At `9a3407d`, which broke the molecule instead, some ran through. Copies that are 1% apart and cover a molecule five times
still cut it into pieces at any depth, as any repeat does.

**Independent check.** With twenty overlapping copies, up to six of their variants were lost at 4,000x and 10,000x, and five of six indels at 15,000x.
That [is still open](some-variants-of-a-molecules-copies-are-still-lost.md). Copies that cover the circle eight times often left it without a contig of
its own, with a warning. In the two such samples that were searched, the other contigs had all of its 31-mers. Reads of 250 bases lost nothing.
