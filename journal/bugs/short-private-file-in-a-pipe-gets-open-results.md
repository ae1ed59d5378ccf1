# A short private file in a pipe got open results, and a private jar closed public ones

**Found by.** An independent tester of the latest fixes, a model. Both came of [heeding archives](look-at-a-writers-files-closes-results-or-hangs.md).

**How it showed.** A colleague read the k-mers of a private FASTA of 400 bases. And public reads that a private jar or Python archive had piped in got results with the mode 600.

**Cause.** The look demanded 512 bytes of a file, and took all that began with `PK` for an archive of reads.

**Fix.** It takes as many as there are. A zip file does not count if its first entry is that of a program.

The tester then piped reads from encrypted files, SAM without a header and old forms of tar, and got open results again. A list of what counts cannot be complete, so the rule was turned round:
every file counts but programs, and text that has no bases and does not begin like reads.

**Test.** `a_writers_file_closes_the_results_if_it_may_hold_reads_however_short_it_is`.

**Cost.** Any other private binary file of a writer's in such a folder closes the results too, which is the safe side.
A third tester, a model, showed that with a key. It was left so: the reads that a private key opens are private.
A script without `#!` that named an adapter closed them too, so bases now count only if they fill a line or a column.
