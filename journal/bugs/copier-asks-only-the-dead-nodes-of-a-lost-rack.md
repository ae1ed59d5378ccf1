# The copier asked only the dead nodes of a lost rack

**Found by.** An independent tester of these fixes, a model.

**How it showed.** A rack of 32 nodes died. A survivor copied nothing, and left with the last copies.

**Cause.** It asked no more than 32 nodes, and without a leader it could not know which were dead.

**Fix.** It asks 32 at a time, until so many take copies or 10 s have passed.

**Test.** `the_last_two_of_many_hosts_find_each_other` fails in both seeds without the fix.

**Cost.** If all nodes of a large job leave together, each may ask all others. A node whose nearest 160 are all silent still finds nobody.
