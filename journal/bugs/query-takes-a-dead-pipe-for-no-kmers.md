# `query --fasta` succeeded for a pipe whose writer had failed

**Found by.** A tester of the clients.

**How it showed.** It printed nothing and exited with 0 for `<(zcat missing.gz)`, and for a `.gz` of no bytes. It refused standard input that does not block.

**Cause.** It opened its file by other code than reads are opened by.

**Fix.** It uses the same.

**Test.** `a_query_does_not_take_a_file_that_was_never_written_for_no_kmers`, whose query succeeds without the fix.

**Independent check.** An empty pipe, an empty `.gz` or `.zst` and a cut-off gzip stream were all refused. A slow pipe, a named pipe with a
late writer, zstd and `/dev/stdin` gave answers of the same length as a plain file.
