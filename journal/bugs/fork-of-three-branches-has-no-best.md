# A fork of three branches had no best one

**Found by.** A reader of the code, a model.

**How it showed.** It did not. A fork took the least of its branches, but three could beat each other in a circle: the second is cheaper than the third, the first cheaper than the second, and the third so much longer than the first that it is preferred.

**Cause.** Two branches are compared where they meet, which differs from pair to pair, and some longer ways are preferred. The winner of a circle then followed from the order of the neighbours' ids.
Those do not depend on the nodes, and nothing was sorted by the comparison. So the contigs were the same for any team, and nothing could panic.

**Fix.** The fork takes the branch that the fewest others beat, then the one with more anchors, then the nearer. That is a total order.
In four samples of the rice hybrid, 59 of 79,600 judgements of a fork had such a circle, and 35 of those change. NGA50 and the number of misjoins do not.

**Test.** `the_order_of_three_branches_that_beat_each_other_in_a_circle_does_not_matter` asks the rule itself.

**Cost.** Each two branches are compared twice. That was not timed.
