# An empty file beside its mates, or an empty pipe beside other reads, was accepted

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** An R1 of zero bytes made its R2 single reads, with exit 0 (`inputs/empty-file-of-mates-is-accepted`).
`<(zcat missing.gz)` beside other reads drew no word.

**Cause.** A file without names shared none with its mate, and so was taken to be unrelated. An empty input was simply
an input without reads.

**Fix.** Files that are named like mates are left unpaired only if both have names and share none. So an empty one is
paired, and refused for its length. A pipe that brings no byte is refused, in `submit` and `reference` too, and so is a
file of no bytes whose name ends in `.gz`, `.bgz` or `.zst`. An empty plain file, and an empty gzip stream, are still
sound.

**Test.** `an_empty_file_is_refused_beside_its_mates_or_if_it_should_be_compressed` and
`a_pipe_that_brings_nothing_is_refused_beside_other_reads`. Without the fix both commands exited with 0.

**Changed tests.** `files_hold_mates_if_they_share_a_name_even_out_of_step` demanded that empty files are no mates, which
is the bug, and now demands that they are.

**Cost.** A stream is closed without reads by submitting an empty file or `/dev/null`, and no longer by an empty
pipe.

**Independent check.** The changed test is right: the old one demanded the bug, and its other assertions are as they
were. An empty file of unpaired second reads, as trimmers leave, is now refused beside its namesake, so the error says
to leave it out. A pipe with only a line end still counts as one without reads.
