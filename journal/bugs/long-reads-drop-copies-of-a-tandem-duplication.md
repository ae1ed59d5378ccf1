# Long reads were placed by sequence of several copies

**Found by.** An independent tester of the contigs, a model.

**How it showed.** Up to 6 of 30 tandem arrays lost copies. In `long-reads-join-two-chromosomes-through-a-duplication`, up to 8 contigs ran from one chromosome into another.

**Cause.** A 31-mer was an anchor if the contigs had it once. They often have one copy of a repeat and lack the others.

**Fix.** The 31-mers of deep unitigs are no anchors. Chance leaves some, so a short piece is also stepped over if a read passes it twice, if its reads fork after a common piece, or if they show rival pieces. See [the figures](../ending-in-doubt.md).

**Test.** `long_reads_keep_all_copies_of_a_tandem_duplication` and `long_reads_do_not_join_two_chromosomes_through_a_duplication`, which fail with `4d8eec97`.

**Cost.** Eight bytes are sent for every twelfth base of the deep unitigs, within an existing step. The N50 of eight simulated plants changed by +1% to -25%, and by under 3% in six.

**Still open.** Rival pieces count only in inbred samples and accurate reads. Real sequence still has about one false join in 7 Mb where it was not tuned to.
