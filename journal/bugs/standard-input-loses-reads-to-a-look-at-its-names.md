# A file on standard input lost reads if it was reached by a link, or was also open as another descriptor

**Found by.** A tester of the clients. An earlier fix had widened the first case, and made the second.

**How it showed.** With a link to `/dev/fd/0` that was named like a mate, true mates were refused, and other files lost 2,560 of 4,000 reads with exit 0. `/dev/fd/3` lost the reads that had been taken from standard input, if both were of one file.

**Cause.** The look at the names of mates took any path to a regular file for one that can be read again. And standard input was known by its file, not by its number.

**Fix.** That look goes by the same test of a pipe as all else. A path is standard input if it leads to descriptor 0.

**Test.** `standard_input_is_not_read_before_its_turn_nor_taken_for_another_descriptor`, which fails without the fix.

**Independent check.** No case lost reads: true mates and a second descriptor gave all of them, and other files that are named like mates
are refused. But `/dev/fd/3` is now read from the start of its file even if it is a duplicate of standard input, so it gave 4,000 reads
where 3,000 were left.
