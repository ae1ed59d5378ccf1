# Long reads with under 0.5% of errors are refused (open)

**Found by.** An independent tester of the roles of lanes, a model.

**How it showed.** 20x with 0.45% of scattered errors were refused, by a message that asks for under 0.5%. `714e4fe5` assembled them whole.

**Cause.** `612e6c7e` raised the least share of solid seeds from 20% to 30%, since reads with 0.5% to 0.8% of errors had passed. By the tester's reads, 30% is about 0.41% of errors, and 20% about 0.52%. The simulator's reads keep more seeds at the same rate.

**Fix.** None yet. The change stays, since a refusal is the lesser harm. The line should be drawn where the contigs go wrong, for both kinds of errors.

**Test.** [The script](../../tests/known/genomes/reads-with-under-half-a-percent-of-errors-are-refused.py) is expected to fail.
