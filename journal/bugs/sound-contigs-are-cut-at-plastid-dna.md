# Sound contigs are cut at plastid DNA

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** Insertions of 20 and 30 kb were cut out of their chromosomes, if the plastid was not among the contigs.

**Cause.** Its reads raised the ends there, and so the contacts that were expected. The deep piece was then left unplaced.

**Fix.** That of [the plastid that stops all cuts](plastid-in-the-hi-c-stops-all-cuts.md). No piece is too deep any more, so that rule is gone.

**Test.** `a_plastid_neither_hides_misjoins_nor_cuts_the_chromosomes_that_have_parts_of_it`.

**Cost.** None beyond that.
