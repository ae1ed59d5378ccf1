# FASTA whose lines end in CR alone was one empty read

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** The job exited with 0 without that file's reads
(`inputs/fasta-with-carriage-returns-is-one-empty-read`).

**Cause.** The whole file was one header line, and a header could hold anything but a zero byte.

**Fix.** A FASTA header with a CR inside is refused, with the command that converts the file. FASTQ of that kind was
refused already, as cut off.

**Test.** `fasta_whose_lines_end_in_carriage_returns_alone_is_refused`. Without the fix it got one read of no bases.

**Cost.** None.

**Independent check.** The reviewers' case holds. By reading, a CR LF that is split between two buffers is not taken for
a lone CR.
