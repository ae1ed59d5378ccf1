# Deep Hi-C leaves a misjoin at a repeat uncut

**Found by.** An independent tester of chromosomes, a model.

**How it showed.** A misjoin at a repeat of 30 kb was cut at 10x, and not at 40x. On a real map of *Arabidopsis*, 1.4 million contacts gave five right chromosomes, and 9 million five chimeras.

**Cause.** The flanks by which a place was judged had 2,000 ends, and so shrank to 16 kb with the depth. Beside a longer repeat they expected no contact. The window of the joins shrank likewise.

**Fix.** [Five bands of distance](../cuts-at-any-depth.md), up to 4 Mb, which do not depend on the depth. The first window of the joins has at least the ends of 220 kb.

**Test.** `misjoins_at_repeats_are_cut_in_a_deep_library_too`.

**Cost.** One more pass over the ends at their homes, and 28 bytes for each kilobase of a contig, for 8.
