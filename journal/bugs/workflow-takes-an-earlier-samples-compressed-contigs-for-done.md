# The workflow took the compressed contigs of earlier reads for done

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** Contigs were gzipped, the reads were replaced and assembled, and the new `contigs.fa` was deleted. The workflow exited with 0 beside the old `contigs.fa.gz`.

**Cause.** Any file of such a name stood for the result.

**Fix.** A job's origin lists the compressed files that were there before it, by size and time. Those do not count, nor do empty ones. To unpack them instead would read terabytes in every run, and `gzip` keeps the time, so that alone tells nothing.

**Test.** `test_the_compressed_contigs_of_earlier_reads_are_not_those_of_the_present_ones`.

**Cost.** None.
