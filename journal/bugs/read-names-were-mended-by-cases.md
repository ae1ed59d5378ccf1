# Two kinds of read names were still misjudged

**Found by.** An independent tester of users' reports, a model.

**How it showed.** Interleaved mates were refused if Illumina's comment was joined to the name by `.` and followed by `#0/1`. The parts of a single-end run, dealt out in turn, were paired since `ERR1.1` and `ERR1.2` looked like mates.

**Cause.** The comment was known only after the last `_`. Whether a final 1 to 4 numbers a mate was decided from one name alone.

**Fix.** The comment is known by its own form, after any mark, and all from there on is dropped. A file that has the same stem with a number above 4 numbers its reads, and its first four names count whole.
The first form wanted a digit after the filter's flag. An independent tester of the fix, a model, found that this left mates with an empty field there unpaired.

**Test.** `mates_are_recognised_in_the_usual_styles` and `parts_of_a_numbered_run_of_single_reads_are_no_mates`.

**Cost.** None: one search of each name takes the place of another.
