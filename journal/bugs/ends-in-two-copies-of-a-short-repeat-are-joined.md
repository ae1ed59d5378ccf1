# Ends in two copies of a short repeat are joined

**Found by.** An independent tester of pairs, a model. The joins on 12 to 15 bases were a known trade.

**How it showed.** About one in a hundred copies of a repeat of 300 to 600 bases was joined to the flank of another copy. And two molecules were joined if one ended in the 12 to 15 bases that the other began with.

**Cause.** An error in the last read of an extension leaves it without a hit, so its end passed for one in a dip. The other copies had hits, and ends with hits were not compared, so there was no rival. The least overlap was chosen against chance alone.

**Fix.** [Every open end is a rival](../undoing-risky-joins.md#overlaps). An overlap needs 16 equal bases in a row and 30 bits. A shorter one needs a pair that spans it. The two anchors must be less than a read apart: a fresh real plasmid showed two tips meeting in a repeat of 745 bases, whose other ends were not open. At most 20 bases of a join rest on one read, and three reads no longer outvote two.

**Test.** `ends_in_different_copies_of_a_repeat_are_not_joined_by_their_overlap` and `molecules_that_share_up_to_fifteen_bases_at_their_ends_are_not_joined`. The tests of a dip on one read and of an overlap under a seed now run under the default too.

**Cost.** By QUAST, 14% of the NGA50 of *Listeria*, and 4% of that of *S. aureus*.
