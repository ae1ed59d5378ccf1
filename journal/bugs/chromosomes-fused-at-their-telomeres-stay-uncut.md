# Chromosomes that the contigs have fused at their telomeres stay uncut

**Found by.** An independent tester with public data, a model.

**How it showed.** Four of four such fusions in a genome like that of yeast stayed, with no doubt.

**Cause.** A place was judged at one width, and with no allowance for the contacts between chromosomes.

**Fix.** It is judged in [five bands](../cuts-at-any-depth.md), of which the nearest has few contacts of telomeres. A fusion can still stay where those are as dense as at a true join.

**Test.** `fused_telomeres_are_cut`.

**Cost.** None beyond that of the bands.
