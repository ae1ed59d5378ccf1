# `dump` printed wrong values of a damaged table

**Found by.** An independent tester of the known limits, a model.

**How it showed.** One flipped bit gave a count of 278 for 22 under `--seqs`, with exit 0. Plain `dump` printed the wrong line, and failed only at its end.

**Cause.** The one checksum covers the whole file, and `--seqs` read only what it needed.

**Fix.** Both compare the whole file with its checksum before the first line. A checksum for each block would need a further file, and would leave the tables that users have unprotected.

**Test.** `no_line_of_a_damaged_table_is_printed`. It fails without the fix.

**Cost.** Each call reads the file through first, also for one gene or for `dump | head`.
