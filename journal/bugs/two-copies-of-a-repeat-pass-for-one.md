# Two copies of a repeat pass for one (open in part)

**Found by.** An independent tester of pairs, a model.

**How it showed.** R B R B R was written as R B R in 14 of 80 cases, if R was about as long as the inserts. Contigs entered one copy of a young retrotransposon and left by the other in 7 of 60. `a0476b4d` did the same.

**Cause.** So few fragments cross R that an end of B may see only one of its two neighbours. Its depth counted against a join only from three copies on.

**Fix.** An anchor whose odds clearly say two copies for its neighbour's one is not joined to it across over 100 bases. Across fewer, the reads of the other copy would show the other neighbour.

**Test.** The last two tests of `made_up/copies.rs`, which fail with `714e4fe5`.

**Cost.** 1% of the auNG of inbred `plant`, and 5% under a strong bias of GC. Without the condition of a gap it was 11% and 17%. No step is added.

**What is left.** Where the depth is patchy, two copies are often read like one and a half. Of 200 such duplications in a simulated tagmented library, 25 still lose a copy, for 31. At 15x, 3 do, for 19.
