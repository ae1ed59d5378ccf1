# Sound chromosomes that are mostly repeats are cut

**Found by.** An independent tester of the fixes to chromosomes, a model.

**How it showed.** Six whole chromosomes with 80% of repeats got 13 lasting cuts, from `72c9541d` on.

**Cause.** With few contacts, a band with six to twelve expected is now and then empty by chance. A join then needs a dozen, so the cut was not undone.

**Fix.** The next band must be weak too, a sure cut needs 16 expected contacts, and a library with few contacts makes no doubted cut.

**Test.** `sound_chromosomes_that_are_mostly_repeats_stay_whole`.

**Cost.** Each band is computed twice. Below about 2x, more misjoins at repeats stay.
