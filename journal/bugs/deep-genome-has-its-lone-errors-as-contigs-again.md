# A deep genome that was read alone had its lone errors as contigs again

**Found by.** A tester of [the fix for true bubbles](true-bubbles-are-taken-for-echoes.md), which had caused it.

**How it showed.** A circle of 3 kb at 3,000x, with 1% of uneven errors, gave 209 contigs, all wrong. So it had before any echoes were removed.

**Cause.** That fix spared every lone substitution in the genome itself, however deep.

**Fix.** They are spared only up to 200x.

**Test.** `the_lone_errors_of_a_deep_genome_make_no_contig`.

**Independent check.** Fresh circles that were read alone at 400x to 3,000x with uneven errors were each one contig, and none from 100x on
had a wrong 31-mer. But the fix also spares the lone errors of a molecule beside a genome, which were removed before. A circle at 280x
beside 30x was whole in the commit before, and now has a tenth of it in no contig and wrong bases, without a warning, in three of three
seeds.
