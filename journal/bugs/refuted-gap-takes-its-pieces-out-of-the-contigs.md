# A gap that was refuted still took its pieces out of the contigs

**Found by.** An independent tester of the contigs, a model. It was a lead from reading.

**How it showed.** A piece of 1 kb that lay in the gap of a chimera was in no contig.

**Cause.** The pieces were told before the gap had been drafted.

**Fix.** The owner of the gap tells them, if it is filled.

**Test.** `a_piece_is_written_if_the_gap_that_it_lies_in_is_refuted`, which fails with `4d8eec97`.

**Cost.** One small exchange.
