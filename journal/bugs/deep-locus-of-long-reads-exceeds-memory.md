# An enriched locus of long reads exceeded the memory

**Found by.** An independent tester of the memory, a model.

**How it showed.** A locus at 15,000x took a node a quarter past its least memory.

**Cause.** All placements of a contig are loaded together.

**Fix.** A contig takes about 500 chains, and one more for each anchor. The reads are chosen by a digest of their bases. The node now takes 53M of 57M.

**Test.** `a_short_contig_takes_only_some_hundred_of_the_reads_of_an_enriched_locus`, which needs the new interface.

**Cost.** None at usual depths.
