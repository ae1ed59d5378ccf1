# Errors that over a sixteenth of the reads share can cut a deep molecule (open)

**Found by.** A developer, while mending other bugs.

**How it showed.** In `figures/errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule`, a circle is read at 30,000x, and the rates of its errors vary
log-normally with σ = 2.5. The longest true contig has 72% of it, and there is a warning. With σ = 2 this one is whole, but nine of fifteen others were cut or
had wrong contigs. At 1,500x with σ = 2.5, one was in no contig, and there was no warning.

**Cause.** Cleaning takes no branch for an error that has over a sixteenth of the depth of the other. The pairs step over a few of those, but not over several in a row.

**What was tried.** [The limit was raised](deep-molecule-with-uneven-errors-is-lost.md) from a fiftieth. Beyond it lie the mitochondrion's copies of the plastid, and the variants of
any repeat of a few copies, which no count tells from such errors. The strands of their reads would, but the table of k-mers does not keep those.

**A fix that was undone.** 4ceda1d4 took a branch of several copies for an error up to a quarter of the other's depth, and removed short tangles that lead nowhere.
That mended five of the twelve circles with σ = 2 or more. But a tester found that it harmed ordinary genomes. In 25 samples with a young repeat of which a sixth is a
subfamily, inexact contigs rose from 16 to 42. Short molecules beside a plastid also became alternates. The same limit for molecules alone has not been tried.
`a_subfamily_of_a_young_repeat_is_not_taken_for_its_errors` now guards that side.

**Test.** [Its script](../../tests/known/figures/errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.py) is expected to fail.
