# Errors of a deep molecule that follow each other made false contigs

**Found by.** A reviewer of the fixes for deep molecules.

**How it showed.** Beside a circle at 2,500x with 0.4% to 0.6% errors, contigs of 230 to 580 bases were written that were the circle with several wrong bases.

**Cause.** At that depth a few reads share nearly every error. Three or four such errors in a row make one unitig of over 2k k-mers, and cleaning took nothing so long for an error.

**Fix.** A unitig of up to 4k k-mers is a doubtful branch if its count is that of an error, and at most twice what the usual errors of the deeper branch reach. It leaves the graph and, in
the last round, becomes an alternate. Twenty fresh samples of 1,000x to 4,000x with 0.2% to 0.6% errors have 6 false contigs for 20. [The rest has since been mended.](errors-of-a-deep-molecule-still-make-short-contigs.md)

A limit of a fiftieth of the deeper branch was tried first. It lost thin stretches beside nuclear copies of the molecule in 2 of 16 samples, and so did four times the usual errors in one.

**Test.** Without the fix, `errors_of_a_deep_molecule_that_follow_each_other_make_no_contig` finds a contig of 458 bases. Of the six seeds that were tried for it, four pass
either way, and one fails either way.

**Changed tests.** `a_branch_is_faint_as_far_as_the_errors_of_a_far_deeper_one_explain_it` said that 2k+1 k-mers with a count of 2 are never faint, which was the bug. It now says so of
a count of 5, of a branch of 500 and of 4k+1 k-mers.

**Cost.** There are a few more alternates. None of the twenty samples lost any of its stretches at 8x beside such copies.

**Independent check.** Circles of 5 kb at 20,000x with 0.2% errors and at 5,000x with 0.6% had no wrong contig, before or after. A sample
with one at 3,000x and 1% errors had two short wrong contigs, against three. By reading, the changed test is as strict, since it replaces
the one assertion with three that pin the new limits.
