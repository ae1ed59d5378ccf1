# A thinly read hexaploid beside a contaminant gets far shorter contigs than from `4d8eec97` (open)

**Found by.** A developer, a model, in one of 144 fresh awkward samples.

**How it showed.** Three subgenomes are 2.8% apart and 0.3% heterozygous, at 13x. A contaminant has a third of their size and half of their depth. The NG50 is 336 for 2,042, the contigs hold 71% of the genome's 31-mers for 96%, and the size is a third too great. The rest are in the alternates. `a13c4aef` gives the same.

**Cause.** It is not traced. The early guess differs, and gives k=39 for 47. [The fix for patchy libraries](patchy-library-gets-more-wrong-bases-than-before.md) is suspected of taking both genomes for one wide peak.

**Fix.** None has been tried. The contaminant is too thin for long unitigs, so [the second guess](../arrays-and-contaminants.md#contaminants) does not see it.

**Test.** None yet.
