# A result that the user had edited was replaced if the edit kept its size and time

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `--force` overwrote a soft-masked `contigs.fa` (the second half of
`files/edit-that-keeps-size-and-time-is-not-seen`). The first half is
[about inputs](other-reads-of-the-same-size-and-time-are-not-read.md).

**Cause.** A file with the size and time in the receipt was taken for thresh's own without being read.

**Fix.** It is always read through and compared with its checksum. The time of change would not do here, since the
receipt is written before the file is renamed.

**Test.** `a_result_that_was_edited_is_not_replaced_though_it_has_its_size_and_time`. Without the fix, the command
exited with 0.

**Cost.** A command that replaces an assembly reads the old one at its start, on each node that has a command of its own,
and the publisher reads it again during the swap. `simulate` reads the files that it replaces. A receipt lists no times.
The reading at the start was [later limited](every-node-reads-a-large-assembly-through.md) to small or touched files.

**Independent check.** One byte of `contigs.fa`, `spectrum.tsv` or `run.json` was changed, and the size and time were kept.
A forced `assemble` was refused each time, and so was `reference` for the two that it writes. No edited file was touched.
The reviewers' script holds. An earlier check found [a cost](every-node-reads-a-large-assembly-through.md).
