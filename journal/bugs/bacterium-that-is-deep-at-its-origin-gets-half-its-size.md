# A bacterium that is four times as deep at its origin gets half of its size, and is called a mixture

**Found by.** A tester of [the fix that knew a contaminant by its contigs](contaminant-near-half-depth-counts-as-genome.md). The bug is older than that.

**How it showed.** One chromosome of 221 kb, whose depth fell smoothly from 100x to 25x, was estimated at 107 kb, with a warning of a mixture of genomes. Five of seven samples with a ratio of 4 or 5 got 38% to 48% of their size,
and none of seven with a ratio of 3 or 3.5 did. The contigs are right.

**Cause.** The profile takes the thin half of the spectrum for foreign sequence. It was not traced further.

**What was tried.** No fix was tried. The contigs have every depth between the two, which could serve to withdraw the contaminant.

**Fix.** The genome is now [measured in the graph](../measuring-afterwards.md), which replaces all that is described above. A part of the graph that is linked to sequence of one copy is the genome's, and a unitig of 10 kb counts once. The script's genome gets 97% of its size.

**Test.** `a_bacterium_that_is_four_times_as_deep_at_its_origin_is_one_genome`.
