# A circle of a read's length, or a plastid without a nucleus, is not written once as a circle

**Found by.** An independent tester who followed the manual, a model. Another found the plastid.

**How it showed.** They were linear, doubled, or among the alternates.

**Cause.** Only deep unitigs began a circle. A path could go round once with each of two alleles. And a linear misreading was longer than the circle, which was then purged in its favour.

**Fix.** The ends of an inverted repeat, or a tangle of only short unitigs, begin one too. A double round is closed halfway. Circles come first in purging.

**Test.** `a_plastid_without_a_nucleus_is_one_circle` and `a_circle_that_is_no_longer_than_the_reads_is_written_once`.

**Cost.** None.
