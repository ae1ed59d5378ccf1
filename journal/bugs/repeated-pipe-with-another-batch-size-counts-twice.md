# The same pipe on two hosts still counted twice if their `--batch-size` differed

**Found by.** A tester of [an earlier fix](one-input-piped-on-each-peer-counts-three-times.md).

**How it showed.** All exited with 0, and had counted 20,000 reads for 10,000.

**Cause.** Pipes were compared by the digests of their batches.

**Fix.** At first, such a job was refused unless all of its inputs had one size of batch. That rule has gone, since pipes are now
[compared by their reads](repeated-pipe-with-other-pairing-counts-twice.md).

**Test.** A case of `a_pipe_that_brings_the_same_reads_on_every_host_is_refused`. Without the fix both nodes succeed.

**Independent check.** The first case is refused, and so was a pipe beside the same reads in another host's plain or gzip file, while a host
without inputs may still differ. The same pipe still counts twice if only one of two hosts gives `--interleaved`, though with a warning that
the reads were given twice.
