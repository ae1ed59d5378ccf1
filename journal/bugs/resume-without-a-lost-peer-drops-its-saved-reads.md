# A resume without a lost peer dropped its saved reads

**Found by.** An independent tester of the store, a model.

**How it showed.** Three peers had saved a lane each. One was lost and struck from the list, and the others succeeded with 80,000 of 120,000 reads.

**Cause.** Another number of peers meant a new job, unless they named all of the old sources.

**Fix.** A peer that names nothing keeps the reads of its rank. If a peer with files is no longer listed, the job is refused, since a lost host and an
unwanted lane look alike. `--use-saved-pipes` keeps those reads, and `--force` drops them.

**Test.** `the_saved_reads_of_a_lost_peer_are_not_dropped_when_the_number_of_peers_changes` fails without the fix.

**Cost.** Leaving out a peer and its files on purpose takes `--force`.
