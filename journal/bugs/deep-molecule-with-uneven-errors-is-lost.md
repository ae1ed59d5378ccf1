# A very deep molecule was partly lost if the rate of errors depended strongly on the context

**Found by.** An independent check of an earlier fix.

**How it showed.** In `figures/deep-molecule-with-uneven-errors-is-lost`, a circle is read at 30,000x, and the rates of its errors vary
log-normally with σ = 1.5. The longest true contig had 59% of it, and one contig was wrong. Other circles were broken from 3,000x on.

**Cause.** The most frequent errors exceeded the limit for a faint branch. That limit rises with the length of the deep branch, so
errors that lay side by side also shielded each other. A higher limit for all branches had cost a hexaploid 0.7% of its genome.

**Fix.** The true variants that make contigs are of one copy, so the limit stays nearly as it was for those. A branch of more copies is faint up to a
sixteenth of the deep one, wherever errors could reach one copy. A deep branch that continues a long unitig counts as unbranched. A short dead end of several copies, which is
what is left of a tangle of errors, goes too. Whatever of this could be true [becomes an alternate](nuclear-copies-of-a-deep-molecule-lose-their-variants.md).

Circles from 1,000x to 50,000x beside a genome, with σ from 1 to 2 and 0.2% to 0.5% errors, were whole and had no wrong contig. Of two that were read alone with
σ = 1.5, one had three wrong contigs and a warning, because it had [errors beyond a sixteenth](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md).

**Test.** `a_deep_molecule_is_whole_though_its_errors_depend_on_the_context` found four more contigs beside the circle without the fix.

**Cost.** Cleaning may take 16 passes instead of 8. In a hexaploid of 6 Mb with few and very young transposons (`--families-per-mb 0.4 --transposon-age 0.02`, at 30x),
the genome fraction fell from 84.48 to 84.24%, the auNG rose from 6,162 to 6,290, and the cuts from 1.1 to 1.3 a megabase. At `9a3407d` it had 64%.

**Independent check.** Other circles, from 500x to 30,000x and with σ = 1.5, were whole, also one that is rich in AT and one beside 12x. But one at 30,000x had two contigs of errors. With σ = 2, nine of the fifteen
from 1,500x on had wrong contigs or were cut, so the claim above does not hold there. That is [still open](errors-in-over-a-sixteenth-of-the-reads-cut-a-molecule.md).
