# A success under `--copies 3` left all on two hosts

**Found by.** An independent tester of the store, a model.

**How it showed.** Four hosts with an OUT each assembled a stream. Two got the results, all deleted their reads, and the loss of those two left
nothing.

**Cause.** Publishing knew only of a second copy.

**Fix.** Results and parts get as many copies as the reads. If they cannot, the hosts that lack them keep their reads.

**Test.** `the_results_of_a_stream_get_as_many_copies_as_its_reads` fails without the fix.

**Cost.** A third copy of the results, only under that option.
