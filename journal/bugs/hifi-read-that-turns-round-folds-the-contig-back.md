# A read that turns round at a telomere folds the contig back

**Found by.** An independent tester of the layout, a model.

**How it showed.** 10 of 60 contigs went on with an inverted copy of 6 kb.

**Cause.** A read was broken only where others went on differently, and at the end of a chromosome none does.

**Fix.** It is also broken where it turns into its own other strand and no other read spans that.

**Test.** `a_read_that_turns_round_at_the_end_of_a_chromosome_folds_no_contig`.

**Cost.** None.
