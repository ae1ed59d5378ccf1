# Two pipes of mates counted twice if one host paired them and another did not

**Found by.** A tester of [an earlier fix](repeated-pipe-with-other-pairing-counts-twice.md).

**How it showed.** One host of `--peers` gave two pipes with `-1` and `-2`, and another gave the same two as single reads. Both exited with 0, and had counted 10,664 reads
for 5,332. There was a warning.

**Cause.** Sources are compared one with one, and here one source has the reads of two.

**Fix.** The first mates of a source have a sum of their own, and so have its second mates. A pipe is compared with those too, and its own with every
other source. So it is enough that one of the two pipes comes again, or a file with its reads.

**Test.** `a_pipe_is_refused_if_one_of_the_two_has_the_mates_of_one_side_of_the_other`. Without the fix both hosts exit with 0.

**Cost.** Sources are now read back if they have equally many reads, and no longer only if they have equally many bases.

**Independent check.** All 13 repeats of one side or of both were refused, also shuffled, as FASTA, compressed or with empty reads, and
three jobs with distinct reads of equal number were accepted. One unpaired pipe that holds the reads of two others still counts twice, which
the guide does not promise to notice.
