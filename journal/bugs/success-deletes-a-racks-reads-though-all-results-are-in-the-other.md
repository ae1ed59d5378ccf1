# A success deleted one rack's reads though all results were in the other

**Found by.** An independent tester of the store and of coordination, a model.

**How it showed.** A serving job published while one of two racks was away. That rack came back, and at `stop` deleted its reads of the stream without having any results. There was no warning.

**Cause.** The last look at the results counted their hosts, and not their racks.

**Fix.** It counts both. The results are made again for a rack that is back. If they cannot be, the job warns, and hosts without results keep their reads.
By the tester's reading, an OUT that only one rack shares passed for all copies too. It no longer does.

**Test.** `the_results_of_a_stream_are_made_again_for_a_rack_that_was_away` fails in all seeds without the fix. `a_folder_that_only_one_of_two_racks_shares_is_not_enough` has the shared OUT.

**Cost.** A job of `--peers` with a stream and no shared OUT leaves saved reads behind if it ends with one of its two racks.
