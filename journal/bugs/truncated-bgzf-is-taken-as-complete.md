# BGZF that was cut between two blocks passed for whole

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** What a killed `samtools fastq` leaves was assembled with exit 0, from a file and from a pipe
(`inputs/truncated-bgzf-is-taken-as-complete`).

**Cause.** Nothing asked for the empty block with which BGZF ends.

**Fix.** Gzip whose last member is a BGZF block with text is refused. A file is refused when it is opened, from the last
64 KiB that are read for its fingerprint anyway, so nothing of it is saved. A pipe is refused at its end. Whole BGZF
files may still be concatenated, with each other and with plain gzip. A cut file that has had another appended to it is
not caught.

**Test.** `bgzf_that_is_cut_between_blocks_is_caught`. Without the fix the cut stream gave batches.

**Cost.** BGZF from a writer other than `bcl2fastq` that leaves out the closing block must be piped through `zcat`.

**Independent check.** The reviewers' case holds. The fix [refused the whole files of
`bcl2fastq`](bgzf-from-bcl2fastq-is-refused.md), which is mended.
