# `count` and `evaluate` delete the only copy of kept reads

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** An assembly kept its reads, and the file was deleted. `count`, as in its own `--help`, used those reads, succeeded and deleted them.

**Cause.** A success went by the last command's `--keep-state` alone.

**Fix.** `success_frees` asks each folder's own record. Reads that cannot be read again stay if they were kept, or if `count` or `evaluate` has borrowed them from an unfinished job. My first version exempted folders without batches, so one of three lost its manifest. The rule now ignores whether a folder has any.

**Test.** `kept_reads_stay_if_their_file_is_gone`, `a_count_leaves_the_stream_that_an_unfinished_assembly_needs`. Five older tests had asserted the deletion.

**Cost.** The user removes such state. That includes kept files that were only touched, or that only another peer sees.
