# After `submit` had met a corrupt gzip file, the mended file was refused

**Found by.** A tester of the clients.

**How it showed.** One bit was wrong, which only the checksum showed. The sound copy then got "submitted before with other reads", and
the job could never finish.

**Cause.** The wrong reads were acknowledged, and so bound the stream, before the checksum at the end of the file was reached.

**Fix.** `submit` reads a compressed file through before it sends any of it. A pipe cannot be read twice, so what it has brought still binds.

**Test.** `submit_binds_nothing_of_a_gzip_file_that_fails_its_checksum`. Without the fix the mended file is refused.

**Cost.** `submit` decompresses each file twice, and its first batch is saved that much later. The job waits for it meanwhile.

**Independent check.** The script that showed the bug holds, and empty files, gzip of several members and zstd are still taken. A corrupt
file that is redirected to standard input is not checked first, and still spoils the stream.
