# A second strain cuts the main one into pieces

**Found by.** An independent tester of pairs, a model.

**How it showed.** With a strain that is 2% to 5% apart in a fifth of the reads, the main strain's contigs were 2.5 to 11 times shorter than with `a0476b4d`.

**Cause.** The tester suspected the stumps that cleaning leaves, and switching that rule off made it worse. Most cuts were joins that were undone: each piece of the second strain ends openly beside the main one, and its mates lie there. The rest were forks at which the second strain had just over a third of the depth.

**Fix.** In ample reads, a join is undone only if the extension of its end has run into no anchor. My first fix undid none there. The simulator's sample with a false overlap then kept that join, and its test of rare steps failed. In a mostly unique genome without alleles, a long anchor that surely has one copy ignores a neighbour of under half its depth.

**Test.** `a_second_strain_that_is_far_apart_does_not_cut_the_main_one`, which fails with `714e4fe5`.

**Cost.** None was seen. [Real pairs of strains](../undoing-risky-joins.md#a-second-strain) get longer contigs than with either earlier build.
