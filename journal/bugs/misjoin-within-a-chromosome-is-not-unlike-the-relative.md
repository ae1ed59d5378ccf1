# A misjoin within a chromosome is not listed as unlike the relative

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** A contig whose halves lie 12 Mb apart in the relative, and one with 2 Mb moved, were not in `doubts.tsv`.

**Cause.** A run of hits counted as elsewhere only beyond three lengths of the contig, and nothing checked their order.

**Fix.** The hits are chained, and the chain is cut at jumps of 250 kb. Any stretch of 20 kb between its hits that has a dense run disagrees. That jump was chosen to exceed a nest of transposons, and no real relative was tried.

**Test.** `a_contig_whose_parts_lie_apart_in_one_chromosome_of_the_relative_is_listed`.

**Cost.** One step in a tree for each hit of a contig of over 20 kb.
