# `--memory` was not kept while reading

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Given 330M, a command took 470 to 780M with eight lanes of pipes, with gzip whose later reads
compress far better, or with a FASTA record of 200 Mb (`inputs/memory-limit-is-not-kept-while-reading`).

**Cause.** The queues of pipes and the limit on a slice did not follow from `--memory`. A record is never split, and the first records of each
file were held as text to identify it.

**Fix.** A command sets aside what its pipes need before it divides its memory, and their queues are large only if that is ample. The text of a gzip slice is
limited by the memory of its thread, and one thread reads a file that exceeds that. A long record has room set aside in the pool. One that cannot fit is
refused by name as soon as that much of it has been read. Files are identified by digests of their first records.

**Test.** `the_queues_of_pipes_are_held_to_the_limit_too`, `gzip_whose_later_reads_compress_far_better_is_read_within_the_limit` and
`a_later_record_that_cannot_fit_is_refused_and_one_that_can_is_held_to_the_limit`. Without the fix, 126 MB were queued beyond `--memory`, a node took 119M of 55M, and the record was accepted.

**Cost.** The least memory rises by 52M for each lane of pipes, and by 36M and a fifteenth more if it has two. In little memory, one writer of two pipes
may be only 18M ahead in one, instead of 96M, and more gzip files are read by one thread. A record needs about 7 bytes of memory for each of its
letters beyond a batch, for each thread of its node. That refusal comes while reading, since nothing shows such a record earlier.

**Independent check.** A header of 100 MB, and mates of very unequal length from files and from one writer of two pipes, stayed within the
least memory. A record of 30 Mb was refused or held to the limit, and a stream that was refused for one kept its reads and resumed with more
memory. Reads in `zstd --long` took 149M of 70M, since the decoder's window is not counted.
