# Errors that over a sixteenth of the reads share can cut a deep molecule (open)

**How it showed.** In `figures/errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule`, a circle is read at 30,000x, and the rates of its errors vary
log-normally with σ = 2.5. The longest true contig has 72% of it, and there is a warning. With σ = 2 it is whole.

**Cause.** Cleaning takes no branch for an error that has over a sixteenth of the depth of the other. The pairs step over a few of those, but not over several in a row.

**What was tried.** [The limit was raised](deep-molecule-with-uneven-errors-is-lost.md) from a fiftieth. Beyond it lie the mitochondrion's copies of the plastid, and the variants of
any repeat of a few copies, which no count tells from such errors. The strands of their reads would, but the table of k-mers does not keep those.

**Test.** [Its script](../../tests/known/figures/errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.py) is expected to fail.
