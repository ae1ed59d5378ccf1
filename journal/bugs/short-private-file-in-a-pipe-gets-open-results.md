# A short private file in a pipe got open results, and a private jar closed public ones

**Found by.** An independent tester of the latest fixes, a model. Both came of [heeding archives](look-at-a-writers-files-closes-results-or-hangs.md).

**How it showed.** A colleague read the k-mers of a private FASTA of 400 bases. And public reads that a private jar or Python archive had piped in got results with the mode 600.

**Cause.** The look demanded 512 bytes of a file, and took all that began with `PK` for an archive of reads.

**Fix.** It takes as many as there are. A zip file needs its whole signature, and does not count if its first entry is that of a program.

**Test.** `a_writers_file_closes_the_results_if_it_may_hold_reads_however_short_it_is`.

**Cost.** A private zip file with a program that begins otherwise still closes the results, which is the safe side.
