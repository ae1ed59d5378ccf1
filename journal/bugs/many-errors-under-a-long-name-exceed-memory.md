# `evaluate` exceeded its memory for many errors in a sequence with a long name

**Found by.** A tester of the operator's tools.

**How it showed.** One sequence with a name of 250 letters had 400,000 lines in `errors.bed`. The job took 78M of its minimum of
59M. With a name of 2,000 letters it took 301M.

**Cause.** The lines of each batch were made and copied as one text. A batch bounds its letters and its names, but each line
repeats a name.

**Fix.** A batch keeps each name once, with its stretches. The text is made while it is written, a megabyte at a time, as that of a
long contig is.

**Test.** `many_errors_in_a_sequence_with_a_long_name_are_written_within_the_limit`. Without the fix, it takes about twice its limit.

**Cost.** The lines are formatted twice, once to measure them.

**Independent check.** With names of up to 3,000 letters, `errors.bed` of 227 MB equalled an independent computation on one node and four,
with shared or own OUT, and in parts. With names of 4,000 letters and over 700 MB of results, the peak stayed at the limit. At the very
minimum, nodes of `--peers` with one thread take up to 2M too much, with a name of one letter too.
