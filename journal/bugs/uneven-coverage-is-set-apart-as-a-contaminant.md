# Uneven coverage was set apart as a contaminant

**Found by.** A tester of [a fix for contaminants](contaminant-near-half-depth-counts-as-genome.md), which had caused it.

**How it showed.** Real pairs of wheat at 10x got a false warning in 11 of 13 draws, with sizes of 56 to 113 kb for 150 kb, and lost up to 0.9% more of their k-mers. Growing bacteria got half of their size.

**Cause.** Any spectrum that is wider than one peak fits far better with two, and the lower was taken for foreign.

**Fix.** That rule is undone, since it did more harm than the bug that it mended. A second peak is fitted only where a given size needs it.

**Test.** `uneven_coverage_costs_the_genome_none_of_its_size`.

**Changed tests.** The test that came with that rule now gives the size, and has lost its smaller contaminant, beside which the estimate is within a quarter of that size anyway. And the bug's first script is again expected to fail.

**Independent check.** The original bacterium and four draws of real wheat now keep their size, with no warning of contamination. Two
gradients of depth and two contaminants gave the same estimates as before these changes when no size was given, and a given size lost no
k-mers. The changed test is weaker than the one that came with the undone rule, but that one was new, no older test in its file has changed,
and the reopened bug's script fails as expected.
