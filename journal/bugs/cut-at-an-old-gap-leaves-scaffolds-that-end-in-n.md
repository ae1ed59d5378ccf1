# A cut at an old gap leaves scaffolds that end in N

**Found by.** An independent tester with public data, a model.

**How it showed.** Two chromosomes ended in runs of N, and one scaffold had nothing else. Archives take neither.

**Cause.** Contigs were cut at multiples of 1,024 bases, whatever letters lay there.

**Fix.** A cut moves to a run of N if few contact ends lie between, and that run is in no scaffold. The check before publishing counts it apart.

**Test.** `a_false_join_of_an_earlier_scaffolder_is_cut_at_its_gap_which_is_left_out`.

**Cost.** The AGP no longer has every letter of such a contig.
