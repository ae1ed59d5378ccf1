# `dump --seqs` printed false zeros if its matrix was replaced

**Found by.** An independent tester of panels, a model.

**How it showed.** `matrix --force` ran during a dump. 6,671 of 19,970 k-mers were called absent that both matrices have, with exit 0.

**Cause.** Each task opened the files again by their paths, and read them by the old description.

**Fix.** They are opened once. If they are overwritten in place, their time shows that before the next lines are printed.

**Test.** `a_dump_never_mixes_a_table_with_the_one_that_replaces_it`. It fails without the fix.

**Cost.** The threads share one descriptor, which may slow millions of lookups.
