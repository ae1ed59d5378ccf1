# Small findings about the figures of a genome

| Finding | Verdict |
|---|---|
| Mates in pipes, or on different nodes, are taken as single reads with no warning | [Fixed](bugs/mates-in-pipes-or-on-other-nodes-draw-no-warning.md) |
| `evaluate` does not flag an unpurged diploid of 1% | [Fixed](bugs/evaluate-has-no-way-to-settle-the-ploidy.md) |
| `evaluate` gives a third of the true amounts in repeats | No bug: they are given as lower bounds. One copy more or less of a k-mer with five or more changes its count by less than the coverage varies. But GC bias can make a true genome look duplicated, which the log's "at least" denied; it now says so, as the page did |
| Nobody had seen the check of those labels fail | Seen: with the log's label taken out, the tests in `report/tests/evaluation.rs` fail with "the amounts are not said to be too low" |
| The QV is up to 2 too high | No bug: it is Merqury's definition, by which a wrong base whose k-mers are in some read is right. The guide and the page say so |
| Sizes can be far off for mixtures that are not named | [Open](bugs/contaminant-near-half-depth-counts-as-genome.md). Unrelated sequence at the depth of a haplotype or a subgenome has the k-mers of one; see [right-peak.md](right-peak.md#where-it-is-wrong). `--genome-size` replaces the estimate |
| 1.41% of the rice hybrid is absent | No bug, but [the aligner's doing](alleles.md#what-is-absent-from-the-rice-hybrid). Measured again at 40x: the longest stretch of either haplotype that no written 31-mer covers has 161 bases, and alternates are promised from 200 on. All such bases, most of them the other alleles, are 0.8% |
| Short alleles in a row are no alternate | [Fixed](bugs/collapsing-loses-sequence.md) |
| `graph.gfa` lacks merged alleles | No bug: it is the graph whose paths the contigs are. The guide says so, and `--haplotypes keep` shows them all |
| A very deep circle of 6 kb with an inverted repeat makes a genome's size several times too great | Reproduced, and no bug. Its contigs are under 2 kb and not circular, so the guide's rule takes them for a repeat, each copy of which counts. A tandem array in the nucleus gives the same reads, but for its two ends. `--genome-size` replaces the estimate |
