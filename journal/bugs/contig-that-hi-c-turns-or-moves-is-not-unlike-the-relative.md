# A contig that Hi-C turns or moves is not listed as unlike the relative

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** An inversion of 2 Mb and a moved megabase drew no doubt, if their borders were ends of contigs.

**Cause.** A component was compared with its chromosome only by its guide.

**Fix.** Its strand counts too, and so does being off the heaviest chain of the long components. Comparing each with the one before would have listed the wrong one after a move to the front.

**Test.** `contigs_that_hic_turns_or_moves_against_the_relative_are_listed`.

**Cost.** A chromosome holds 50 bytes for each contig of over 20 kb.
