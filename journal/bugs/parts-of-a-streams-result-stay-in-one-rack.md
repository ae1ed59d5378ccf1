# Both copies of a part of a stream's result lay in one rack

**Found by.** An independent tester with a record of clients, a model.

**How it showed.** Seven of nine hosts were in one rack. A stream's batches were in both racks, but most parts of the result only in the large one. The job succeeded without a warning, and deleted the batches.

**Cause.** Parts were placed like the batches of files, which need not leave so large a rack. The check before success took the racks from the team, and not from the parts.

**Fix.** In a job with streams, parts are placed like their batches, and the check looks at each part's own racks.

**Test.** `a_small_rack_gets_a_copy_of_each_part_of_a_streams_result`.

**Cost.** The small rack takes a copy of all of such a result, as it does of the reads.
