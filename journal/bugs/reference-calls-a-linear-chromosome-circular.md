# The reference called a linear chromosome circular

**Found by.** An independent tester of the fixes of the rules, a model.

**How it showed.** Chromosomes ended in a duplication, which the pairs closed as a small circle. Long reads joined that to the rest. The contigs were equal, but only the reference's `contigs.tsv` had circles.

**Cause.** The reference gave a chain of pieces the shape of its first.

**Fix.** A piece keeps its shape only if it stands alone, as in the cluster.

**Test.** `a_small_circle_that_long_reads_join_to_a_chromosome_is_linear_in_the_reference_too`, which fails without the fix.

**A second cause.** The cluster still had 16 circles, and the reference 17. If the only join of a circle is refuted, the cluster spells it as a chain of one, and called every such chain linear. `Spelling` now decides the shape for both.
`the_reference_agrees_on_a_circle_whose_join_by_a_chimeric_read_is_refuted` fails with `a13c4aef`. The finder's own sample was not kept, so this cause was found by reading.

**The false circles.** If a chromosome ends with R B R, nothing else enters the last R, so B and R are one unitig that leads back into itself. Only its bases were asked. Now no unitig of a quarter of its depth may branch off at its junction. My first version missed the short ones that single reads leave out.
`a_duplication_at_the_end_of_a_chromosome_is_no_circle_but_a_plasmid_is` finds 9 circles with `a13c4aef`, and now 1.

**Cost.** Two small steps of the team, each with a pass over the ends of the unitigs.
