# Kept state gave the contigs of single reads for files of mates that were gone

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** R1 and R2 were saved by `--unitigs`, `--single` or `evaluate`, and removed. A plain `assemble` then
exited with 0 and used no pairs (`state/kept-state-drops-the-pairs`).

**Cause.** The state did not say why two files were single reads, and they were taken for files whose read names differ.

**Fix.** Each input notes whether its command paired nothing. If so, a command that would pair the files is refused, and
told to restore them or to give `--single`.

**Test.** `reads_that_were_saved_without_their_pairs_do_not_pass_for_pairs_once_they_are_gone`. Without the fix, the
command exited with 0.

**Cost.** None.

**Independent check.** The reviewers' case holds. The same was tried with an interleaved file that was gone, an
interleaved pipe and two pipes of mates. Each was refused.
