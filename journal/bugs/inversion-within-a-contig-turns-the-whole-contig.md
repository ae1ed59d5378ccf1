# An inversion within a contig turns the whole contig

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** A contig with 36% inverted in its middle went on the wrong strand.

**Cause.** The strand was that of the best run, and the inversion divides the true strand into two.

**Fix.** The runs near the best that reach as far are added up for each strand.

**Test.** `an_inversion_within_a_contig_does_not_turn_it`.

**Cost.** None.
