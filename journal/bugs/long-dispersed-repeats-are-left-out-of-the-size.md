# Long dispersed repeats of ten copies are left out of the size

**Found by.** A tester of [the fix for a molecule in pieces](molecule-in-pieces-counts-towards-the-size.md). The bug is older than that.

**How it showed.** A genome of 281 kb with 25 identical copies of a transposon of 5 kb was estimated at 156 kb, with no warning. Under 56% GC the transposon is also flagged `organelle`.
Genomes that were almost wholly of identical repeats got 2% to 3% of their size.

**Cause.** Any contig of 3 kb with ten copies is taken for a molecule of its own, and left out.

**What was tried.** No fix was tried. Asking whether there are enough contigs to flank the copies would allow a warning, and the links of the graph could decide it.

**Fix.** The genome is now [measured in the graph](../measuring-afterwards.md), which replaces all that is described above. A deep unitig is left out only if its reads do not go on into flanks. The script's genome gets 99% of its size.

**Test.** `each_copy_of_a_long_dispersed_repeat_counts_towards_the_size`.
