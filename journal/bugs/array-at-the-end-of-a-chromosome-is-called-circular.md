# An array of many units at the end of a chromosome was called a circular organelle

**Found by.** An independent tester of the answers, a model.

**How it showed.** Eight units of 2 kb after 40 kb of a chromosome were `circular`. `4d8eec97` has that too.

**Cause.** A way out of a loop did not count if it had under a quarter of the loop's depth, since errors and nuclear pieces of a plastid are that faint.

**Fix.** A way out of 1,000 k-mers or more counts at any depth. No error is that long, and a nuclear piece with such flanks would have cut the loop in two.

**Test.** `an_array_of_many_units_at_the_end_of_a_chromosome_is_no_circle`, which fails without it.

**Cost.** A plastid is not called circular if its only nuclear piece lies at an end of a chromosome, and begins just where its unitig does.
