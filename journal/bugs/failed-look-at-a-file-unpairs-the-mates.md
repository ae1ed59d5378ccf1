# One failed look at a file unpaired its mates

**Found by.** An independent tester of the inputs, a model, with a filesystem that fails its n-th operation.

**How it showed.** After one EIO of `stat`, two files of mates were assembled as single reads, with exit 0 and 7 contigs for 1. Elsewhere one EIO gave exit 1 for 75: CRAM "is damaged" or "is in a pipe",
or an assembly "changed while it was being read".

**Cause.** Each of those places asked a question of the file, and took an error for the answer no.

**Fix.** The failure of a disk is passed on there, and keeps its kind when it is reworded.

**Test.** `one_failed_look_at_an_input_gives_the_same_contigs_or_asks_for_a_retry` fails each look of `reference` in turn. The looks that only a node takes were tried with the tester's script, and have no test.

**Cost.** None.
