# Two pipes of mates count twice if one host pairs them and another does not (open)

**Found by.** A tester of [an earlier fix](repeated-pipe-with-other-pairing-counts-twice.md).

**How it showed.** One host of `--peers` gave two pipes with `-1` and `-2`, and another gave the same two as single reads. Both exited with 0, and had counted 10,664 reads
for 5,332. There was a warning.

**Cause.** Sources are compared one with one, and here one source has the reads of two.

**What was tried.** Nothing yet. The sums of each node's sources could be compared too.

**Test.** [Its script](../../tests/known/histories/mates-in-two-pipes-count-twice-if-one-host-pairs-them.sh) is expected to fail.
