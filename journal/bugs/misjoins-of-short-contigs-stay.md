# Misjoins in short contigs stay, and fuse chromosomes

**Found by.** An independent tester of the fixes to chromosomes, a model.

**How it showed.** Among contigs of 45 kb, twice as many clean misjoins stayed from `72c9541d` on, and one sample had 15.6% in a wrong chromosome.

**Cause.** No band alone expected enough for a sure cut, and no doubted one was made within 50 kb of an end.

**Fix.** A band is also judged together with the next, and the margin is 15 kb. Cuts by chance, which that margin was for, are now [refuted by the next band](sound-chromosomes-with-repeats-are-cut.md).

**Test.** `misjoins_in_short_contigs_are_cut`.

**Cost.** None.
