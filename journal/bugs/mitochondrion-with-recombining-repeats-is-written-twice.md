# A mitochondrion whose repeats recombine is written twice

**Found by.** An independent tester of HiFi, a model.

**How it showed.** 3 of 8 were written 1.45 to 1.74 times.

**Cause.** Each way through a repeat is a short unitig. The walk passed long ones twice to get those, and an unused way began another circle.

**Fix.** Only long unitigs are wanted, and each is passed as often as its depth says. A way beside a circle begins none, and keeps nothing in the graph.

**Test.** `a_mitochondrion_whose_repeats_recombine_is_written_once`.

**Cost.** Where cleaning has removed ways, the molecule is two circles that add up to it.
