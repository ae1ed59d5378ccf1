# `submit` did not check a compressed file that was its standard input

**Found by.** A tester of [an earlier fix](submit-of-a-corrupt-gzip-spoils-the-stream.md).

**How it showed.** After `submit - < corrupt.gz`, the mended file was refused.

**Cause.** Standard input was taken for a pipe, whatever it was.

**Fix.** It is read through first if it is a regular file, and stands at its start.

**Test.** A case of `submit_binds_nothing_of_a_gzip_file_that_fails_its_checksum`. Without the fix the mended file is refused.

**Independent check.** The first case passes. Standard input as a gzip, zstd, plain or deleted file, as one of two mates, from the middle of
a file and as a here-string brought exactly its reads, and the contigs were those of the reference.
