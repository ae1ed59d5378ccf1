# Thin samples have more wrong bases than before

**Found by.** A developer, a model, by comparing with `a0476b4d`.

**How it showed.** A hexaploid at 12x had 10.5 cuts a Mb, for 9.2. Tagmented bacteria had twice the cuts.

**Cause.** Switching rules off showed three. One fragment joined the short anchors of two chains, up to 20 bases of such a join rested on one read, and in a mostly unique genome any number did.

**Fix.** The first two are withdrawn, and the third has a limit of 20. The hexaploid has 9.2 cuts again. A simulated tagmented bacterium has 0.85 for 1.5, and had 0.7 with `a0476b4d`, whose contigs were half as long.

**Test.** `twenty_bases_may_rest_on_one_read_in_a_mostly_unique_genome`, `no_base_of_a_join_rests_on_one_read` and `a_short_anchor_needs_two_fragments`. The tests of the withdrawn rules went with them.

**Cost.** 4% to 6% of the auNG of thin polyploids, and 4% of the NGA50 of *S. aureus*. Keeping short anchors from crossing dips too would give 7.8 cuts, but 0.7 points less of the genome, and was not done.
